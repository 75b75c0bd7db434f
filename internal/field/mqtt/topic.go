package mqtt

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory/source"
)

// These say why a source has no value although its broker works.
var (
	ErrNoMessage = errors.New("nothing has been published to its topic")
	ErrRetained  = errors.New("a retained message may be of any age, so it counts only if the source names its time")
	errEarlier   = errors.New("a message is stamped earlier than the one before it")
	errReplaced  = errors.New("a message may be a copy of one that has since been replaced")
)

// topic is a listener for plain messages.
type topic struct {
	config *Config
	fields []*field
}

// field is one number in them.
type field struct {
	address, name, timeName string
	// stamp is the latest that has been given to the sampler. It came with number, which is NaN for a bad value.
	stamp  time.Time
	number float64
	// withdrawnAt is when a message with no usable timestamp took that value back, or zero if none has.
	withdrawnAt time.Time
	// skipped is why the last message gave nothing, or nil.
	skipped error
}

func (t *topic) add(from source.Published, address string) {
	wanted := from.(source.Topic)
	t.fields = append(t.fields, &field{address: address, name: wanted.Field, timeName: wanted.TimeField})
}

func (t *topic) index(from source.Published) int {
	wanted := from.(source.Topic)
	return slices.IndexFunc(t.fields, func(f *field) bool { return f.name == wanted.Field && f.timeName == wanted.TimeField })
}

func (t *topic) remove(from source.Published) int {
	i := t.index(from)
	t.fields = slices.Delete(t.fields, i, i+1)
	return len(t.fields)
}

func (t *topic) why(from source.Published) error {
	return cmp.Or(t.fields[t.index(from)].skipped, ErrNoMessage)
}

// interrupt leaves each value to stand for its heartbeat, as it does when its publisher stops.
func (*topic) interrupt(clock.Time, error) {}

func (t *topic) take(m *message) {
	content := document{text: m.payload, tooLarge: m.tooLarge}
	for _, f := range t.fields {
		was := f.skipped
		if f.skipped = t.takeField(f, m, &content); f.skipped != nil && was == nil {
			t.config.Unused(m.topic, f.skipped)
		}
	}
}

func (t *topic) takeField(f *field, m *message, content *document) (skipped error) {
	number, bad := content.number(f.name)
	switch {
	case errors.Is(bad, errNoField):
		return bad // Some devices publish each field in a message of its own.
	case f.timeName == "" && m.retained:
		return cmp.Or(bad, ErrRetained)
	case f.timeName == "":
		t.config.Put(m.now, f.address, m.value(number, bad, time.Time{}))
		return nil
	}
	switch stamp, undated := content.time(f.timeName); {
	case undated != nil || m.isAhead(stamp):
		f.withdrawnAt = m.wall
		t.config.Put(m.now, f.address, withdrawal(m.now, cmp.Or(bad, undated, errAhead)))
	case stamp.Before(f.stamp):
		return errEarlier
	case bad == nil && f.mayHaveReplaced(m, number, stamp):
		return errReplaced
	default:
		if f.stamp, f.number, f.withdrawnAt = stamp, number, (time.Time{}); bad != nil {
			f.number = math.NaN()
		}
		t.config.Put(m.now, f.address, m.value(number, bad, stamp))
	}
	return nil
}

// mayHaveReplaced is for a value that is stamped no earlier than the last. A retained one comes again
// at each subscription, so its place in the stream does not show that it is the newer.
func (f *field) mayHaveReplaced(m *message, number float64, stamp time.Time) bool {
	if f.withdrawnAt.IsZero() {
		return m.retained && stamp.Equal(f.stamp) && number != f.number
	}
	return stamp.Equal(f.stamp) || m.retained && !stamp.After(f.withdrawnAt)
}
