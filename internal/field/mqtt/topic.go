package mqtt

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory/source"
)

// These say why a source has no value although its broker works.
var (
	ErrNoMessage = errors.New("nothing has been published to its topic")
	ErrRetained  = errors.New("a retained message may have been replaced, so the next one is awaited")
	errMissed    = errors.New("its topic has another retained message, which may have been published while the station was not subscribed")
	errEarlier   = errors.New("a message is stamped earlier than the one before it")
	errReplaced  = errors.New("a message may be a copy of one that has since been replaced")
)

// topic is a listener for plain messages.
//
// The invariant: a value comes only from a message that was published while the station was subscribed.
// A retained one cannot show that nothing has followed it, whatever its timestamp, so all that it can do is take a value back.
type topic struct {
	config *Config
	fields []*field
}

// field is one number in them.
type field struct {
	address, name, timeName string
	// stamp is the latest of any message, or zero if the source names none.
	stamp time.Time
	// number is the last that was given to the sampler. It stands until a bad value follows, or it is withdrawn.
	number            float64
	stands, withdrawn bool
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
	if errors.Is(bad, errNoField) {
		return bad // Some devices publish each field in a message of its own.
	}
	stamp, undated := f.stampOf(m, content)
	switch bad = cmp.Or(bad, undated); {
	case stamp.Before(f.stamp):
		return errEarlier
	case m.retained:
		if f.stamp = stamp; f.stands && (bad != nil || number != f.number) {
			t.withdraw(m.now, f, errMissed)
		}
		return cmp.Or(bad, ErrRetained)
	case undated != nil:
		t.withdraw(m.now, f, bad)
	case bad == nil && f.withdrawn && !stamp.IsZero() && stamp.Equal(f.stamp):
		return errReplaced
	default:
		f.stamp, f.number, f.stands, f.withdrawn = stamp, number, bad == nil, false
		t.config.Put(m.now, f.address, m.value(number, bad, stamp))
	}
	return nil
}

// stampOf gives the last timestamp for a message that has no usable one, since it may be the newest.
func (f *field) stampOf(m *message, content *document) (stamp time.Time, undated error) {
	if f.timeName == "" {
		return f.stamp, nil
	}
	if stamp, undated = content.time(f.timeName); undated != nil || m.isAhead(stamp) {
		return f.stamp, cmp.Or(undated, errAhead)
	}
	return stamp, nil
}

func (t *topic) withdraw(now clock.Time, f *field, cause error) {
	f.stands, f.withdrawn = false, true
	t.config.Put(now, f.address, withdrawal(now, cause))
}
