package planner

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/cover"
	"halden.example/bracket/internal/engine/flow"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
)

// A large plan can wait for the links to show their room if its deadline is patientAbove longer than sending it twice would take.
const patientAbove = 1500 * time.Millisecond

// trickle is for a group whose plan the links had no room for. It is planned again at nextAt.
type trickle struct {
	begun, patient bool
	nextAt         clock.Time
}

func (t *trickle) waits(now clock.Time) bool { return t.begun && now < t.nextAt }

// fit leaves in a plan the probes that the field's links have room for now, and holds the group back if there were others.
func (tg *tightener) fit(now clock.Time, g *group, payer *waiter, p *plan) {
	now, wanted := max(now, tg.tickedAt), len(p.probes)
	if wanted == 0 {
		return
	}
	large := wanted > urgentProbes || payer.dealt != nil && wanted > tg.store.Flow.Few()
	patient := g.trickle.patient || large && !payer.Request.Hurry && payer.deadline() > patientAbove+2*prospect.TimeToSend(wanted)
	caller := flow.Caller{Client: payer.Client, Name: payer.Request.Client}
	// Many small plans of one caller take as much of a link as one large plan.
	few := !large && !tg.linkShares.Hogs(now, caller, min(urgentProbes, tg.store.Flow.Few()))
	need := flow.Need{Probes: wanted, Patient: patient, Whole: few && !patient, Deadline: payer.deadline(), Left: payer.ReplyBy.Sub(now) - g.slowest}
	if !tg.store.Flow.Limits(now, need) {
		tg.linkShares.Add(caller, wanted)
		return
	}
	need.Share, need.Alone = tg.linkShares.Of(now, caller, wanted), tg.linkShares.Alone(caller)
	// A question that needs most of its sensors is too fine for any band that a narrow link could bear.
	room, tooFine := tg.store.Flow.RoomFor(now, need), large && 2*wanted > len(g.members)
	p.probes = slices.DeleteFunc(p.probes, func(c cover.Candidate) bool {
		return !tg.prober.takeRoom(&room, c.Sensor, tooFine && tg.store.Sensor(c.Sensor).Promise.Live())
	})
	if tg.linkShares.Add(caller, len(p.probes)); len(p.probes) < wanted {
		p.cut = true
		g.trickle = trickle{begun: true, patient: patient, nextAt: now.Add(min(flow.Step, payer.deadline()/10))}
	}
	if room.Paced() && !need.Whole && (p.cut || patient && g.trickle.begun) {
		p.gap = flow.Step / time.Duration(max(1, len(p.probes)))
	}
}

// takeRoom lets real devices pass. They take turns on their own lines, and their stations send rows if the link is thin.
func (pr *Prober) takeRoom(room *flow.Room, sensor int32, fleeting bool) bool {
	process := pr.store.Station(pr.store.StationOf(sensor)).Process
	return process == nil || pr.store.Layout.RequestOf(sensor) != nil || pr.store.SampleGroup(pr.store.Sensor(sensor).SampleGroup).Timed() ||
		room.Take(&process.Gauge, fleeting)
}

// hasRoom is for a probe that no plan counts on, which therefore gives way to all that do.
func (pr *Prober) hasRoom(now clock.Time, sensor int32, patient bool) bool {
	need := flow.Need{Probes: 1, Patient: patient, Share: 1}
	if now = max(now, pr.tickedAt); !pr.store.Flow.Limits(now, need) {
		return true
	}
	room := pr.store.Flow.RoomFor(now, need)
	return pr.takeRoom(&room, sensor, false)
}

// RenewAtLeisure is Renew for a sensor that nothing waits for.
func (pr *Prober) RenewAtLeisure(now clock.Time, sensor int32) {
	if pr.hasRoom(now, sensor, true) {
		pr.Renew(now, sensor)
	}
}
