package shaped

import "time"

const (
	// Each call of patrol looks at about patrolSensors, and at no bank twice.
	patrolSensors = 5000
	// A bank is taken to be vouched for if one of its sensors is asked about in vouchedShare of the samples.
	vouchedShare = 0.1
	// Guesses that began together are renewed in turns over regrowSpread, or their contacts would swamp the servers.
	turns, regrowSpread = 29, 8 * time.Second
)

// patrol looks at the next banks in turn, and adds the sensors that need a contact whatever is asked of them.
//
// Every sensor is met once, so that the first question about it finds a profile to solve a price from.
// And a vouch costs as much as the cheapest sensor that it speaks for, so that one should hold a promise.
func (p *Policy) patrol(sensors []int32) []int32 {
	for banks, seen := 0, int32(0); banks < len(p.store.Banks) && seen < patrolSensors; banks++ {
		bank := &p.store.Banks[p.nextBank]
		p.nextBank, seen = (p.nextBank+1)%len(p.store.Banks), seen+bank.End-bank.First
		cheapest, promised, asked := bank.First, int32(-1), total(0)
		grown := int64((grownUp + regrowSpread*time.Duration(p.nextBank%turns)/turns) / bank.Period)
		for i := bank.First; i < bank.End; i++ {
			state, a := &p.store.Sensors[i], &p.accounts[i]
			a.regrow = a.regrow && state.Profile.Young
			if asked = max(asked, a.asked); state.Seq == 0 || a.regrow && state.LatestSample-state.ReadAt >= grown {
				sensors, a.regrow = append(sensors, i), false
			}
			if state.Cost < p.store.Sensors[cheapest].Cost {
				cheapest = i
			}
			if state.Promise.Live() && (promised < 0 || state.Cost < p.store.Sensors[promised].Cost) {
				promised = i
			}
		}
		if promised >= 0 && asked.chance() > vouchedShare && p.store.Sensors[cheapest].Cost < p.store.Sensors[promised].Cost {
			sensors = append(sensors, cheapest)
		}
	}
	return sensors
}
