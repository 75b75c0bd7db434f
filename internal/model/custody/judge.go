package custody

import (
	"cmp"
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// judge returns nil while there is nothing to say.
func (k *Keeper) judge(now clock.Time, l *link, c *heard, v *View, standing Standing, w *Work) *Grant {
	held := v.Ledger.of(c.Station)
	if c.Lent && !c.recorded && len(c.Devices) > 0 && (held.Holder != l.Claimant || held.Serial < c.Serial) && l.isHeard(now) {
		k.noteLoan(now, l, c)
		w.Pending = true
	}
	if held.predates(k.RolledBack) {
		return nil
	}
	recorded := held
	if len(c.Devices) > 0 && l.isPresumedHolder(&held, v) {
		held.Holder = l.Claimant
	}
	switch {
	case held.Holder == l.Claimant && held.Serial > c.Serial:
		return nil // Another link has brought a later claim.
	case held.Holder != l.Claimant && len(c.Devices) == 0:
		return &Grant{}
	case held.Holder != l.Claimant && held.Reading:
		if answer, passes := k.passRival(now, l, c, &held, v, w); !passes {
			return answer
		}
	}
	if withHeirs := recorded; l.isRightful(c.Station, v) && k.adoptHeirs(c, &withHeirs) {
		w.put(withHeirs)
		return nil
	}
	next, grant := l.tenureFor(c, &held, v, func(d Device) string { return k.otherMaster(now, l, &held, d, v, w) })
	if l.outwaitsPart && grant.WaitsFor != "" {
		return nil // A process that has been told of a wait borrows nothing.
	}
	if held.Holder != l.Claimant {
		next.Forerunners, next.Sleepers = held.forerunnersOf(l.Process), held.sleepersAfter(l.Claimant, held.Reading && c.outwaited)
		inherits := held.isPaired() && l.Process == held.Holder.Process // The standby may only be away.
		next.Shared = inherits || (held.isPaired() || held.Version > 0 && len(held.Devices) > 0 && !l.follows(held.Holder)) && k.hasStandby(l, c.Station)
		next.Standby, next.Cloned = false, inherits && held.Cloned || l.follows(held.Holder) && k.isTwin(held.Holder, l)
	}
	next.Shared, next.Restored, next.RolledBack = next.Shared || c.Shared, held.Restored && !next.Reading, max(held.RolledBack, k.RolledBack)
	next.Heirs = slices.DeleteFunc(slices.Clone(held.Heirs), func(h Heir) bool { return len(h.Devices) == 0 && !slices.ContainsFunc(c.Heirs, h.isSame) })
	next.Wanted = held.Wanted && next.Reading && held.Holder == l.Claimant && held.Serial == c.Serial
	if grant.Shared, grant.Wary = next.isPaired(), len(next.Sleepers) > 0; next.Shared && !c.Shared {
		grant.Withheld = c.Devices // A lease that began with the grant would last for however long that was on its way.
	}
	if next.isLike(&recorded) || !next.Reading && held.Holder != l.Claimant {
		c.recorded = c.recorded || next.isLike(&recorded)
		return grant
	}
	if next.Reading {
		if (!held.Reading || held.Holder != l.Claimant) && !l.isHeard(now) {
			return nil
		}
		if k.awaitsLoans(now, l, c, &held, &next) {
			w.Pending = true
			return nil
		}
	}
	isLed := true
	if next.Reading && (!held.Reading || !l.isRestart(&held, &next)) {
		next.Beside, isLed = v.keepersOf(&next, l)
	}
	if w.put(next); standing == Behind || !isLed { // Two places could borrow a part each.
		return nil
	}
	return k.lend(now, l, c, &held, &next, grant)
}

// rivalClaim is a claim that the ledger has.
type rivalClaim struct {
	start, serial uint64
}

// passRival reports whether another start that the ledger has as reading is known to have stopped. If not, it may give an answer.
func (k *Keeper) passRival(now clock.Time, l *link, c *heard, held *Tenure, v *View, w *Work) (_ *Grant, passes bool) {
	if rival := (rivalClaim{held.Holder.Start, held.Serial}); rival != c.rival {
		c.rival, c.rivalSince = rival, now // If it has a lease, the first began before that claim.
	}
	c.outwaited = false
	moved, follows := v.hasMoved(held) && l.Process != held.Holder.Process, l.follows(held.Holder)
	switch beside := l.isBeside(held.Holder) && !moved; {
	case !l.speaksFor(c.Station) || follows && k.linked[held.Holder] > k.linked[l.Claimant]:
		return nil, false
	case (beside || follows) && !l.outlives(held.Holder):
		return nil, false
	case beside && l.ended[held.Holder.Start]:
		return nil, true
	// The rival that it has met may be the holder, unless that had a standby of which it never heard.
	case follows && !beside && !held.Cloned && (!c.Shared || held.Standby && !held.Shared) && !k.isClone(held.Holder, l):
		mayAnswer := k.awaitsTwin(now, held.Holder, l)
		w.Pending = w.Pending || mayAnswer
		return nil, !mayAnswer
	case c.recorded:
		return nil, false
	// A backup may be older than the meeting of a pair, and so than their leases.
	case !moved && (held.Shared || c.Shared && held.Restored):
		c.outwaited = now.Sub(c.rivalSince) >= sharedWait
		w.Pending = w.Pending || !c.outwaited
		return nil, c.outwaited
	case !moved && !follows && !held.Cloned && k.hasSuccessor(now, held.Holder, w):
		return nil, true
	}
	if !moved && !held.Wanted {
		if w.Pending = true; now.Sub(c.at) >= twinWait { // One that is linked has let go by then.
			wanted := *held
			wanted.Wanted = true
			w.put(wanted)
		}
	}
	return &Grant{Withheld: c.Devices, WaitsFor: held.Holder.Process}, false
}

// isPresumedHolder takes a process for the one that had a station before the ledger began, since nothing could show it to be another.
func (l *link) isPresumedHolder(t *Tenure, v *View) bool {
	isNamed := t.Assigned && !v.Trial || v.hasMoved(t)
	return t.isPresumed() && (l.Process == t.Holder.Process || !isNamed && l.claims[t.Station] != nil && l.speaksFor(t.Station))
}

// tenureFor returns what a claim comes to, if no rival stands in its way.
func (l *link) tenureFor(c *heard, held *Tenure, v *View, otherMaster func(Device) string) (Tenure, *Grant) {
	next, grant, given := *held, new(Grant), v.devicesOf(c.Station)
	reads, rightful := held.Reading && held.Holder == l.Claimant, l.isRightful(c.Station, v)
	granted := those(c.Devices, func(d Device) bool {
		heir := held.heirOf(d)
		waitsFor := cmp.Or(heir, v.sharerOf(held, d, l.Claimant), otherMaster(d))
		if blocker := v.blocker(c.Station, d); blocker != nil {
			waitsFor = blocker.Holder.Process
		}
		isUnderWay := has(c.Granted, d) // No grant is taken back, so the ledger had better have it.
		isKept := has(held.Devices, d) && (isUnderWay || heir == "" && !held.Restored) || isUnderWay && held.Restored
		if reads && isKept || rightful && has(given, d) && (isUnderWay || waitsFor == "") {
			return true
		}
		grant.Withheld, grant.WaitsFor = append(grant.Withheld, d), cmp.Or(waitsFor, grant.WaitsFor)
		return false
	})
	// One that reads nothing keeps its list, to show which devices the station has had.
	if next.Holder, next.Serial, next.Reading = l.Claimant, c.Serial, len(granted) > 0; next.Reading {
		next.Devices = granted
	}
	// After a restore it may read a lost device under a later spelling, so none is let go before all are.
	if isLost := func(d Device) bool { return !has(given, d) }; reads && slices.ContainsFunc(granted, isLost) {
		next.Devices = sorted(slices.Concat(granted, those(held.Devices, isLost)))
	}
	if rightful {
		next.Assigned = v.Owner(c.Station) != ""
	}
	return next, grant
}

// endEarlierStarts is for a process that was stopped when its devices were moved, and has started again.
func (k *Keeper) endEarlierStarts(now clock.Time, l *link, v *View, w *Work) {
	for _, t := range v.stale {
		if k.hasEnded(now, t, l, v, w) {
			w.end(*t)
		}
	}
}

func (k *Keeper) hasEnded(now clock.Time, t *Tenure, l *link, v *View, w *Work) bool {
	if l.isPresumedHolder(t, v) {
		c := l.claims[t.Station]
		return c == nil || !slices.ContainsFunc(c.Devices, func(d Device) bool { return has(t.Devices, d) })
	}
	return k.succeeds(now, l, t.Holder, w)
}

// hasSuccessor is for a start that was displaced before the ledger had it.
func (k *Keeper) hasSuccessor(now clock.Time, earlier Claimant, w *Work) (has bool) {
	for _, l := range k.links {
		has = k.succeeds(now, l, earlier, w) || has
		w.Pending = w.Pending || len(l.earlier) > 0
	}
	return has
}

// succeeds reports whether a link's start shows that an earlier one of its process has ended.
func (k *Keeper) succeeds(now clock.Time, l *link, earlier Claimant, w *Work) bool {
	switch {
	case l.Process != earlier.Process || l.Claimant == earlier:
		return false
	case l.isBeside(earlier):
		return l.outlives(earlier) && l.ended[earlier.Start]
	case !l.follows(earlier) || k.linked[earlier] > 0 || !l.outlives(earlier) || k.isClone(earlier, l):
		return false
	}
	mayAnswer := k.awaitsTwin(now, earlier, l)
	w.Pending = w.Pending || mayAnswer
	return !mayAnswer
}
