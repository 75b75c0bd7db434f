package query

import (
	"math/bits"
	"regexp/syntax"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// maxStates bounds an automaton's memory to a few megabytes. Beyond it the states are forgotten and found again.
const maxStates = 4096

// automaton matches whole values against a pattern. It is a DFA that is built as far as the values need it.
//
// Package regexp has none: it tries every alternative on every value, which takes seconds for a hundred of them over
// a fleet's ids. Nor can it be interrupted, or see the edge of a word beside ü.
type automaton struct {
	program *syntax.Prog
	meter   *meter
	states  map[stateKey]*state
	start   *state
}

type stateKey struct {
	// threads has one bit for each instruction that the text so far leads to.
	threads string
	// previous is the kind of the last character.
	previous rune
}

type state struct {
	stateKey
	accepts, dead bool
	ascii         [utf8.RuneSelf]*state
	others        map[rune]*state
}

const noRune = -1

func newAutomaton(tree *syntax.Regexp, m *meter) (*automaton, error) {
	program, err := syntax.Compile(tree)
	if err != nil {
		return nil, err
	}
	a := &automaton{program: program, meter: m}
	a.forget()
	return a, nil
}

func (a *automaton) forget() {
	a.states = map[stateKey]*state{}
	threads := a.noThreads()
	threads.add(uint32(a.program.Start))
	a.start = a.state(threads, noRune)
}

// matches takes accents as joined to their letters.
func (a *automaton) matches(value string) (_ bool, err error) {
	s, read := a.start, 0
	for read < len(value) && value[read] < utf8.RuneSelf && s.ascii[value[read]] != nil {
		s, read = s.ascii[value[read]], read+1
	}
	// An accent can still change the letter that led to a dead end.
	if read < len(value) && (!s.dead || value[read] >= utf8.RuneSelf) {
		if s, err = a.explore(norm.NFC.String(value)); err != nil {
			return false, err
		}
	}
	return s.accepts, a.meter.spend(1 + len(value))
}

// explore is for a value that leaves the known states, or ASCII.
func (a *automaton) explore(value string) (s *state, err error) {
	s = a.start
	for _, r := range value {
		var next *state
		if r < utf8.RuneSelf {
			next = s.ascii[r]
		} else {
			next = s.others[r]
		}
		if next == nil {
			if next, err = a.follow(s, r); err != nil {
				return nil, err
			}
		}
		if s = next; s.dead {
			break
		}
	}
	return s, nil
}

// follow finds the state after s reads r, and remembers it.
func (a *automaton) follow(s *state, r rune) (*state, error) {
	if len(a.states) >= maxStates {
		a.forget()
	}
	threads := a.noThreads()
	a.reach(s.stateKey, r, func(inst *syntax.Inst) {
		if inst.Op != syntax.InstMatch && inst.MatchRune(r) {
			threads.add(inst.Out)
		}
	})
	next := a.state(threads, kindOf(r))
	switch {
	case r < utf8.RuneSelf:
		s.ascii[r] = next
	case s.others == nil:
		s.others = map[rune]*state{r: next}
	default:
		s.others[r] = next
	}
	return next, a.meter.spend(len(threads))
}

func (a *automaton) state(threads bitSet, previous rune) *state {
	key := stateKey{string(threads), previous}
	s := a.states[key]
	if s == nil {
		const stepsToAllocate = 256
		a.meter.spent += stepsToAllocate
		s = &state{stateKey: key, dead: strings.Trim(key.threads, "\x00") == ""}
		a.reach(key, noRune, func(inst *syntax.Inst) { s.accepts = s.accepts || inst.Op == syntax.InstMatch })
		a.states[key] = s
	}
	return s
}

// reach visits the instructions that read a character or end the match, and that come next if the text goes on with r.
func (a *automaton) reach(from stateKey, r rune, visit func(*syntax.Inst)) {
	const stepsPerInstruction = 4
	holds, seen := syntax.EmptyOpContext(from.previous, kindOf(r)), a.noThreads()
	var walk func(pc uint32)
	walk = func(pc uint32) {
		if !seen.add(pc) {
			return
		}
		a.meter.spent += stepsPerInstruction
		switch inst := &a.program.Inst[pc]; inst.Op {
		case syntax.InstFail:
		case syntax.InstAlt, syntax.InstAltMatch:
			walk(inst.Out)
			walk(inst.Arg)
		case syntax.InstCapture, syntax.InstNop:
			walk(inst.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(inst.Arg)&^holds == 0 {
				walk(inst.Out)
			}
		default:
			visit(inst)
		}
	}
	for i := range len(from.threads) {
		for rest := from.threads[i]; rest != 0; rest &= rest - 1 {
			walk(uint32(8*i + bits.TrailingZeros8(rest)))
		}
	}
}

// kindOf keeps what ^, $ and \b need to know of a character.
func kindOf(r rune) rune {
	switch {
	case r == noRune || r == '\n':
		return r
	case r == '_' || unicode.In(r, unicode.Letter, unicode.Mark, unicode.Digit):
		return 'a'
	}
	return ' '
}

func (a *automaton) noThreads() bitSet { return newBitSet(len(a.program.Inst)) }
