package iec104

import (
	"encoding/binary"
	"flag"
	"fmt"
	"hash/maphash"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"halden.example/bracket/internal/field/device/ledger"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	mostFaults   = flag.Int("faults", 1, "how many faults the search puts in one history")
	mostReadings = flag.Int("readings", 2, "how many readings the search puts in one history")
)

// rule is the account's own, or the account bent to a rule that it has replaced.
type rule uint8

const (
	byProof rule = iota
	// bySilence sends no marker. It discards the reply after a timeout, and takes a silence for the end of all debts.
	bySilence
	// byMemory sends no marker, and stores no debt.
	byMemory
	// byGuess takes any RTU to restart its interrogations.
	byGuess
	// byTrust forgets that another master reads a point.
	byTrust
)

func (r rule) bend(a *account) {
	switch r {
	case bySilence, byMemory:
		a.Markers = [markerKinds]marker{{Misses: missesAllowed}, {Misses: missesAllowed}}
	case byGuess:
		a.declared.Restarts = true
	case byTrust:
		a.Shared = nil
	case byProof:
	}
}

func forgetDebts(a *account) {
	a.Interrogations.Runs, a.Reads.Runs, a.unconfirmed = nil, nil, ledger.Ledger[debt]{}
}

func (r rule) afterTimeout(a *account) { a.unsure = a.unsure || r == bySilence }

func (r rule) afterSilence(a *account) {
	if r == bySilence {
		forgetDebts(a)
	}
}

func (r rule) restart(a *account) {
	if r == byMemory {
		forgetDebts(a)
	}
}

// search visits every history of one kind of RTU.
type search struct {
	seed    maphash.Seed
	seen    map[uint64]bool
	key     []byte
	history []string
}

// appendState covers every field, so that one which is added later cannot be left out by mistake.
func appendState(key []byte, v reflect.Value) []byte {
	switch {
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() { //nolint:modernize // Value.Fields also describes each field, which is slow.
			key = appendState(key, v.Field(i))
		}
	case v.Kind() == reflect.Slice, v.Kind() == reflect.Array:
		key = append(key, byte(v.Len()))
		for i := range v.Len() {
			key = appendState(key, v.Index(i))
		}
	case v.Kind() == reflect.Map: // Each has one subject at most, so there is no order to mind.
		key = append(key, byte(v.Len()))
		for _, name := range v.MapKeys() {
			key = appendState(key, v.MapIndex(name))
		}
	case v.Kind() == reflect.String:
		key = append(key, v.String()...)
	case v.IsZero():
		key = append(key, 0)
	case v.Kind() == reflect.Pointer:
		key = appendState(key, v.Elem())
	case v.Kind() == reflect.Bool:
		key = append(key, 1)
	case v.CanInt():
		key = binary.AppendVarint(key, v.Int())
	default:
		key = binary.AppendUvarint(key, v.Uint())
	}
	return key
}

// visit returns what is wrong with some history from here on, and leaves that history in the search.
func (s *search) visit(w *world, faults, readings int) (failure string) {
	waits := w.settle()
	if w.wrong {
		return "an old value was taken"
	}
	s.key = appendState(append(s.key[:0], byte(faults), byte(readings)), reflect.ValueOf(w))
	hash := maphash.Bytes(s.seed, s.key)
	if s.seen[hash] {
		return ""
	}
	s.seen[hash] = true
	if !w.reading() && readings == 0 {
		return w.recovery()
	}
	events := w.events(waits)
	if !w.reading() {
		events = append(events, event{name: "a reading begins"})
	}
	for _, e := range events {
		faults, readings := faults, readings
		if e.fault {
			faults--
		} else if e.do == nil {
			e.do, readings = (*world).begin, readings-1
		}
		if faults < 0 {
			continue
		}
		next := w.clone()
		e.do(next)
		if failure = s.visit(next, faults, readings); failure != "" {
			s.history = slices.Insert(s.history, 0, fmt.Sprintf("with %v under way, %v held and %v owed, %s", w.jobs, w.held, w.station.Interrogations, e.name))
			return failure
		}
	}
	return ""
}

// recovery sees that refusing for ever is no way to pass.
func (w *world) recovery() (failure string) {
	w.busy = false
	for range 3 {
		outcome := w.readInPeace()
		if w.wrong {
			return "an old value was taken once the faults were over"
		}
		if outcome == taken && len(w.kept) > 0 || outcome == sharedPoint && w.crowded && w.numbers != "all" && w.numbers != "data" || w.rule != byProof {
			return ""
		}
	}
	return fmt.Sprintf("three readings with no fault gave no value, but the outcome %d", w.station.reading.state)
}

// searchKind begins from an RTU that was never read, from one that was, and from one that the SCADA has been heard to read.
func searchKind(k kind, r rule, faults, readings int) (states int, failure string) {
	cold := &world{kind: k, rule: r, station: newAccount(0)}
	seasoned := cold.clone()
	if seasoned.readInPeace() == none { // The RTU closed the connection.
		seasoned.readInPeace()
	}
	seasoned.seasoned = true
	idle := seasoned.clone()
	idle.station.checksEach = true
	starts := []*world{cold, seasoned, idle}
	if k.asked.byRead {
		met := seasoned.clone()
		met.receive(job{frame: frame{subject: k.asked, number: scadaNumber}, foreign: true})
		if k.numbers == "latest" { // It takes an overlap to show that.
			met.readInPeace()
		} else {
			met.deliver(0)
		}
		met.met, met.wrong, met.kept, met.station.reading.kept = true, false, nil, 0
		starts = append(starts, met)
	}
	s := search{seed: maphash.MakeSeed(), seen: map[uint64]bool{}}
	for i, start := range starts {
		if failure := s.visit(start, faults, readings); failure != "" {
			return len(s.seen), fmt.Sprintf("%+v, from start %d: %s\n%s", k, i, failure, strings.Join(s.history, "\n"))
		}
	}
	return len(s.seen), ""
}

func TestNoHistoryOfAnRTUGivesAnOldValue(t *testing.T) {
	t.Parallel()
	var total atomic.Int64
	t.Cleanup(func() { t.Logf("%d states of %d kinds", total.Load(), len(everyKind())) })
	for _, k := range everyKind() {
		t.Run(fmt.Sprint(k), func(t *testing.T) {
			t.Parallel()
			faults := *mostFaults
			onceFailed := k.asked == wholeStation && k.confirmsAtOnce &&
				slices.Contains([]string{"control refuses", "latest refuses", "latest queues"}, k.numbers+" "+k.groups)
			if !onceFailed && !testtool.Sampled(k) {
				t.Skip("left to the full search")
			}
			if (k.numbers == "none" || onceFailed) && k.overlap == "queues" && k.asked != groupOf(3) { // With no numbers there is the least to go by.
				faults = max(faults, 2)
			}
			states, failure := searchKind(k, byProof, faults, *mostReadings)
			if total.Add(int64(states)); failure != "" {
				t.Error(failure)
			}
		})
	}
}

func TestSearchFindsOldValuesUnderEachReplacedRule(t *testing.T) {
	t.Parallel()
	for r, asked := range map[rule]subject{bySilence: {true, 1}, byMemory: wholeStation, byGuess: wholeStation, byTrust: {true, 1}} {
		k := kind{asked: asked, numbers: "none", groups: "refuses", confirmsAtOnce: true, overlap: "queues"}
		if _, failure := searchKind(k, r, 2, 2); !strings.Contains(failure, "an old value") {
			t.Errorf("rule %d passed: %s", r, failure)
		}
	}
}

// The search needs four faults to make an old value of this.
func TestRequestThatAnotherConfirmationOvertakesStaysOwed(t *testing.T) {
	w := &world{kind: kind{asked: groupOf(3), numbers: "none", groups: "serves", overlap: "queues"}, station: newAccount(0)}
	w.readInPeace()
	w.begin()
	w.settle()
	w.station.timedOut()
	for _, role := range []role{confirmation, termination} {
		w.send(job{frame: frame{role: role, subject: wholeStation}})
	}
	if outcome := w.readInPeace(); outcome != taken || w.wrong {
		t.Errorf("the next reading had the outcome %d, and took an old value: %v", outcome, w.wrong)
	}
}

// The search needs four faults for this too.
func TestMarkersThatAnUnlistedReplyPassesKeepTheirOrder(t *testing.T) {
	a := newAccount(0)
	a.Markers[groupMarker].Served = true
	for _, group := range []int{16, 15, 16, 0} {
		a.Interrogations.Owe(debt{What: groupOf(group).what})
	}
	a.settleInterrogation(wholeStation)
	a.Interrogations.Owe(debt{What: groupOf(16).what})
	for _, group := range []int{16, 15, 16} {
		a.settleInterrogation(groupOf(group))
	}
	if a.owed(wholeStation) != 1 {
		t.Error("the replies to three markers ended the debt of a request that followed them")
	}
}
