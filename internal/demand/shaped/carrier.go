package shaped

const carrierTurns = 10

// carriers lists the sensors that should hold a promise although nobody asks about them. A vouch costs as much
// as the cheapest sensor that it speaks for, so in a bank that is vouched for, the cheapest is worth one contact.
func (p *Policy) carriers() (sensors []int32) {
	rows := p.store.Inventory.Sensors
	// Each call looks at a part of the site, so that none takes long.
	for range (len(p.store.Banks) + carrierTurns - 1) / carrierTurns {
		bank := &p.store.Banks[p.nextBank]
		p.nextBank = (p.nextBank + 1) % len(p.store.Banks)
		if !p.claims.anyStanding(bank.First, bank.End) {
			continue
		}
		cheapest, promised := bank.First, int32(-1)
		for i := bank.First; i < bank.End; i++ {
			if rows[i].Cost < rows[cheapest].Cost {
				cheapest = i
			}
			if p.store.Sensors[i].Promise.Live() && (promised < 0 || rows[i].Cost < rows[promised].Cost) {
				promised = i
				if rows[i].Cost == 1 {
					break
				}
			}
		}
		if promised >= 0 && rows[cheapest].Cost < rows[promised].Cost {
			sensors = append(sensors, cheapest)
		}
	}
	return sensors
}
