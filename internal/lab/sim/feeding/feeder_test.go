package feeding

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// feeder is one program. Until the world has healed, its values come late, twice and out of order, among rubbish.
type feeder struct {
	*world
	gap         time.Duration
	next        clock.Time
	silentUntil clock.Time
	pipe        *pipe
	// waiting has yet to be given an age. writing has one, and waits for room in the pipe.
	waiting []message
	writing []message
	// pad, unless it is zero, is added to some ages. A punctual feeder writes each value at once, and one that tells gives margin_ms.
	pad             time.Duration
	punctual, tells bool
	// One that rounds gives pad in place of any lower age, and as every margin.
	rounds bool
}

type message struct {
	of            *quantity
	measured, due clock.Time
	// content is a value or a reason, with its name. read is zero unless it is an answer.
	content string
	read    uint64
	text    []byte
}

// number errs by nearly the whole deadband, and never gives two measurements the same number.
func (w *world) number(q *quantity, at clock.Time) float64 {
	number := q.at(at) + oneOf(w, -1.0, 1)*q.deadband*(1-1e-6*w.Float64())
	for earlier, taken := q.told[number]; taken && earlier != at; earlier, taken = q.told[number] {
		number += rounding / 1000
	}
	q.told[number] = at
	return number
}

func (f *feeder) measure(q *quantity, at clock.Time) message {
	if !f.healed && f.IntN(30) == 0 {
		return message{of: q, measured: at, content: `"bad": "offline"`}
	}
	return message{of: q, measured: at, content: fmt.Sprint(`"value": `, f.number(q, at))}
}

func (f *feeder) delay() time.Duration {
	if f.healed || f.punctual || f.IntN(3) > 0 {
		return 0
	}
	return f.between(ms, 10*time.Second)
}

func (f *feeder) queue(m message) {
	for range oneOf(f.world, 1, 1, 1, 2) {
		m.due = f.now.Add(f.delay())
		f.waiting = append(f.waiting, m)
	}
}

func (f *feeder) die() {
	if f.pipe != nil {
		f.pipe.closed, f.pipe, f.writing = true, nil, nil
	}
}

func (f *feeder) turn() {
	if f.device != nil || f.broker != nil {
		return
	}
	if f.pipe == nil || f.pipe.to != f.process {
		f.die()
		f.pipe = &pipe{id: f.Uint64() | 1, to: f.process}
		f.process.pipes = append(f.process.pipes, f.pipe)
	}
	if f.write(); len(f.writing) > 0 || f.now < f.silentUntil {
		return
	}
	f.answerReads()
	if f.now >= f.next {
		f.next = f.now.Add(f.gap)
		for _, q := range f.quantities {
			if !q.onDemand && (f.healed || f.IntN(4) == 0) {
				f.queue(f.measure(q, f.now))
			}
		}
		if !f.healed && f.IntN(10) == 0 {
			rubbish := oneOf(f.world, "", "{", `{"key": "k0", "value": "7"}`, `{"key": "k0", "value": 7, "age": 9000}`, `{"key": "k0", "value": 7, "n": 1}`, strings.Repeat("x", 5000))
			f.writing = append(f.writing, message{text: []byte(rubbish + "\n")})
			return
		}
	}
	f.waiting = slices.DeleteFunc(f.waiting, func(m message) bool {
		// A batch that is too large for the pipe would be a queue of the feeder's own.
		if m.due > f.now || len(f.writing) >= 6 {
			return false
		}
		m.text = fmt.Appendf(nil, `{"key": %q, %s`, m.of.id, m.content)
		m.text = append(m.text, f.dating(f.now.Sub(m.measured))...)
		if m.read != 0 {
			m.text = fmt.Appendf(m.text, `, "n": %d`, m.read)
		}
		m.text = append(m.text, "}\n"...)
		f.writing = append(f.writing, m)
		return true
	})
	f.write()
}

func (f *feeder) dating(age time.Duration) (fields string) {
	var pad time.Duration
	if f.rounds && !f.healed {
		age, pad = max(0, age-f.pad), f.pad
	} else if f.pad > 0 && !f.healed {
		pad = oneOf(f.world, 0, f.pad)
	}
	if age+pad > 0 {
		fields = fmt.Sprint(`, "age_ms": `, float64(age+pad)/float64(ms))
	}
	if f.tells {
		fields += fmt.Sprint(`, "margin_ms": `, float64(pad)/float64(ms))
	}
	return fields
}

func (f *feeder) write() {
	for len(f.writing) > 0 && len(f.pipe.up) < pipeBytes {
		m := &f.writing[0]
		n := min(len(m.text), pipeBytes-len(f.pipe.up))
		if f.pipe.up, m.text = append(f.pipe.up, m.text[:n]...), m.text[n:]; len(m.text) > 0 {
			return
		}
		if m.of != nil && m.read == 0 {
			m.of.come = append(m.of.come, delivery{m.measured, f.now})
		}
		f.writing = f.writing[1:]
	}
}

// answerReads may answer from a cache.
func (f *feeder) answerReads() {
	for text := range bytes.Lines(f.pipe.down) {
		f.tracef("the station wrote %s", bytes.TrimSpace(text))
		var line struct {
			Read, Resend, Error string
			N                   uint64
		}
		if err := json.Unmarshal(text, &line); err != nil || (line.Read+line.Resend == "") == (line.Error == "") {
			f.failf("the station wrote %q", text)
		} else if line.Read != "" {
			m := f.measure(f.quantity(line.Read), f.now.Add(-f.delay()))
			m.read = line.N
			f.queue(m)
		} else if line.Resend != "" {
			f.queue(f.measure(f.quantity(line.Resend), f.now.Add(-f.delay())))
		}
	}
	f.pipe.down = nil
}
