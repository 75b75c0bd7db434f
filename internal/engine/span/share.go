package span

import (
	"slices"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/model/clock"
)

// share is a round's talk with one partition.
type share struct {
	*lanePart
	// respelt and stage are what a report must echo of the round's Open.
	respelt bool
	stage   uint8
	// report is the latest, or nil. source is the replica that gave it, and present the one that is being asked.
	report          *deal.Report
	replicas        []replica
	source, present *replica
	// standIn is what was last joined in place of a report.
	standIn *limits

	// targets and wanted are what the partition should be told, and revised says that the targets have changed since aim was made.
	targets []deal.Target
	wanted  []float64
	revised bool
	aim     *deal.Aim

	// unsent says that the present replica has not been told all. It has answered nothing that was sent from owedSince on.
	unsent            bool
	sentAt, owedSince clock.Time
	// waitingSince is Never, or since when the round has waited for the partition's next word. Once it is absent, the round does without.
	waitingSince clock.Time
	absent       bool
	// hopeless says that no replica can speak just now. It is lost once it has also been silent for unreachableAfter.
	hopeless, lost bool
	silentSince    clock.Time
	// missed says that it is hopeless, but perhaps only for this server, which therefore never calls it lost.
	missed bool
	// disowned says that it is hopeless, but might speak of another instant.
	disowned bool
	// owesLimits says that limits alone would settle the round, which therefore waits for its first report even while it is hopeless.
	owesLimits bool
	// shed says that a replica has had no time for the round, so that no other is asked.
	shed bool
}

type replica struct {
	server int
	*record
	// number is that of its latest report, and aim the Aim that it had acted on by then. knows says that it has had the Open.
	number, aim  uint64
	asked, knows bool
	// probed and cost are what it has spent.
	probed int
	cost   float64
	// One that has failed is silent or not ready, and may recover. One that is void will say no more of this instant.
	failed, void bool
}

func (r *replica) usable() bool { return !r.failed && !r.void }

func (s *share) begin(now clock.Time, ro *roster, servers []int, first deal.Target) {
	s.replicas = make([]replica, 0, len(servers))
	for _, server := range ro.rank(now, s.Question.Key, s.Partition, servers) {
		s.replicas = append(s.replicas, replica{server: server, record: ro.of(s.Partition, server), failed: ro.silent(server)})
	}
	if s.unsent, s.owedSince, s.waitingSince, s.silentSince = true, clock.Never, now, now; len(servers) > 0 {
		s.present = &s.replicas[0]
	}
	s.targets = slices.Repeat([]deal.Target{first}, len(s.Groups))
}

// take reports whether a message has replaced the partition's report.
func (s *share) take(now clock.Time, server int, m *deal.Message) bool {
	from, report := s.replicaOn(server), m.Report
	if from == nil {
		return false
	}
	if from.knows, from.failed = from.knows || !m.Unready, m.Unready; m.Unready {
		from.shun(now)
	} else if from == s.present {
		s.owedSince = clock.Never
	}
	if report == nil || report.Number <= from.number {
		return false
	}
	sameSensors := report.InventoryVersion == s.Question.InventoryVersion && report.Respelt == s.respelt && len(report.Groups) == len(s.Groups)
	if from.void = report.Void || !sameSensors || report.Stage != s.stage; from.void {
		from.number, s.shed = report.Number, s.shed || report.Shed && from == s.present
		return false
	}
	if from.probed, from.cost = max(from.probed, report.Probed), max(from.cost, report.Cost); from != s.present && s.present == s.source && s.present.usable() {
		return false // Another has taken over.
	}
	if from != s.present {
		s.present, s.unsent = from, s.aim != nil
	}
	from.number, from.aim, from.failed = report.Number, report.Aim, false
	s.report, s.source, s.owedSince, s.shed = report, from, clock.Never, false
	return true
}

// behind reports whether the round is waiting for the partition's next word.
func (s *share) behind() bool { return !s.absent && s.owes() }

func (s *share) owes() bool {
	return s.report == nil || s.revised || s.aim != nil && s.report.Aim < s.aim.Number || !s.source.usable()
}

// unread reports whether a replica has yet to give its first report, or has had no time for that.
func (s *share) unread() bool { return s.report == nil && (s.shed || !s.hopeless) }

// live reports whether the partition can be dealt a target.
func (s *share) live() bool { return s.report != nil && !s.absent }

// couldSpeakLater reports whether some replica is at work, or has been placed or started since the round began.
func (s *share) couldSpeakLater(r *round, ro *roster, servers []int) bool {
	return slices.ContainsFunc(servers, func(server int) bool {
		own, then, now := s.replicaOn(server), r.dating.Peer(server), ro.site.Peer(server)
		return own == nil || own.void && !own.failed || now != nil && (then == nil || then.Origin != now.Origin)
	})
}

func (s *share) replicaOn(server int) *replica {
	if i := slices.IndexFunc(s.replicas, func(r replica) bool { return r.server == server }); i >= 0 {
		return &s.replicas[i]
	}
	return nil
}

// watch reports whether the partition has become absent, hopeless or lost, or has returned.
// The others may have to probe much to make up for it, so a long deadline waits longer.
func (s *share) watch(now clock.Time, r *round, ro *roster, server Server) (changed bool) {
	was := [...]bool{s.absent, s.hopeless, s.lost, s.missed, s.disowned, s.owesLimits}
	if !s.owes() {
		s.waitingSince, s.absent, s.hopeless, s.lost, s.missed, s.disowned, s.owesLimits = clock.Never, false, false, false, false, false, false
		return was[0]
	}
	s.waitingSince, s.hopeless = min(s.waitingSince, now), !slices.ContainsFunc(s.replicas, func(r replica) bool { return r.usable() })
	if s.absent = s.hopeless || s.shed || now.Sub(s.waitingSince) >= max(leastPatience, r.open.Deadline/4); s.hopeless {
		s.silentSince = ro.lostSince(s.waitingSince, s.Partition, s.replicas)
	}
	s.disowned = s.hopeless && !s.shed && s.couldSpeakLater(r, ro, server.Servers(s.Partition))
	s.missed = s.hopeless && !s.shed && !s.disowned && slices.Contains(ro.site.Missed, s.Partition)
	s.lost = s.hopeless && !s.shed && !s.disowned && !s.missed && now.Sub(s.silentSince) >= unreachableAfter
	s.owesLimits = r.open.SettledByLimits && s.report == nil && !s.lost && r.replyBy.Sub(now) >= r.open.Deadline/2
	return was != [...]bool{s.absent, s.hopeless, s.lost, s.missed, s.disowned, s.owesLimits}
}

// turn moves on from a replica that cannot speak. When none can, it goes round those that may recover.
func (s *share) turn(now clock.Time, ro *roster, server Server) {
	overdue := ro.site.Listened(s.owedSince, now) >= silentAfter+ro.trip(s.present.server)
	if overdue {
		s.present.shun(now)
		s.present.failed = s.present.failed || !ro.onlySlow(now, address{s.Partition, s.present.server}, server.Servers(s.Partition))
	}
	if s.present.usable() {
		return
	}
	next := slices.IndexFunc(s.replicas, func(r replica) bool { return r.usable() })
	if next < 0 && overdue {
		next = (slices.IndexFunc(s.replicas, func(r replica) bool { return r.server == s.present.server }) + 1) % len(s.replicas)
	}
	if next >= 0 {
		s.present, s.owedSince, s.unsent = &s.replicas[next], clock.Never, true
	}
}

// speak sends what the present replica may lack. Its answer to a repeat is also its sign of life.
func (s *share) speak(now clock.Time, r *round, c *Coordinator) {
	if s.revised {
		aim := &deal.Aim{Number: 1, Targets: slices.Clone(s.targets)}
		if !r.Extreme || r.Ranked && s.levelsAreKnown() { // A min's demand waits until it is known where that stands.
			aim.Wanted = s.wanted
		}
		if s.aim != nil {
			aim.Number += s.aim.Number
		}
		s.aim, s.revised, s.unsent = aim, false, true
	}
	if s.present == nil || s.shed || !s.owes() && s.report.Idle {
		return
	}
	if s.owedSince != clock.Never || !s.present.usable() {
		s.turn(now, c.roster, c.server)
	}
	to := s.present
	// A replica that speaks of other rounds is alive, so it is asked only now and then, in case a report was lost.
	quietSince := s.sentAt
	if !s.owes() && s.owedSince == clock.Never {
		quietSince = max(s.sentAt, min(to.heardAt, s.sentAt.Add(r.open.Deadline/8)))
	}
	if waited := s.sentAt.Sub(s.owedSince); waited > silentAfter {
		quietSince = s.sentAt.Add(waited / 2)
	}
	if !s.unsent && now.Sub(quietSince) < repeatAfter+c.trip(to.server) {
		return
	}
	m := &deal.Message{Partition: s.Partition, Round: r.name, Has: to.number}
	if !to.knows {
		m.Open = r.openFor(now, s, c.roster)
	}
	if s.aim != nil && to.aim < s.aim.Number {
		m.Aim = s.aim
	}
	s.unsent, s.sentAt, s.owedSince, to.asked = false, now, min(s.owedSince, now), true
	c.server.Send(to.server, m)
}

// revise changes the target of one of its groups.
func (s *share) revise(group int, change func(*deal.Target)) {
	was := s.targets[group]
	change(&s.targets[group])
	s.revised = s.revised || s.targets[group] != was
}
