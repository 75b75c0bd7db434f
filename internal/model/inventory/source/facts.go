package source

import (
	"fmt"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/wire"
)

// Facts is a set of things that an operator states about a source, since its messages cannot prove them.
// They are taken to hold, like its limits. Only their words are stored or sent.
type Facts uint16

// Words says what each means.
const (
	ReportsLoss Facts = 1 << iota
	SoleMaster
	FixedNamespaces
	FixedPlaces
	PromptDelivery
	InOrder
	SharedKey
	OwnBroker
	StandardControls
	PartialMessages
)

// Word is how the column assume names one fact.
type Word struct {
	Fact    Facts
	Name    string
	Schemes []string
	Meaning string
}

// Words is in the order in which a cell lists them.
var Words = []Word{
	{ReportsLoss, "reports_loss", []string{"modbus", "opc.tcp"}, "When the device behind this address is lost, reads fail or are marked bad. No value lags by more than its period, or any poll_ms."},
	{SoleMaster, "sole_master", []string{"modbus", "iec104", DNP3}, "No reply to another master's request can reach this station."},
	{FixedNamespaces, "fixed_namespaces", []string{"opc.tcp"}, "The server's namespace indices never change, even if it is restarted, reconfigured or replaced."},
	{FixedPlaces, "fixed_places", []string{"mqtt"}, "Each place in the message's list always holds the same tag."},
	{PromptDelivery, "prompt_delivery", []string{"mqtt", "sparkplug"}, "Each message is delivered as soon as it is made; no publisher, bridge or broker queues it, or sends it again later."},
	{InOrder, "in_order", []string{"feed", "mqtt"}, "Values are written, and arrive, in the order in which they were measured."},
	{SharedKey, "shared_key", []string{"feed"}, "This sensor is meant to read a key that another sensor of its process reads too."},
	{OwnBroker, "own_broker", []string{"mqtt", "sparkplug"}, "No other name or port at this broker's IP address leads to the same topics."},
	{StandardControls, "standard_controls", []string{"sparkplug"}, "The node gives no alias to bdSeq or Node Control/Rebirth."},
	{PartialMessages, "partial_messages", []string{"mqtt"}, "A message that lacks this value is about something else. A zero is never left out, and a mark beside another field is that field's."},
}

// Has reports whether all of those facts are stated.
func (f Facts) Has(those Facts) bool { return f&those == those }

// String is the one spelling of a cell that states these facts.
func (f Facts) String() string {
	var names []string
	for _, w := range Words {
		if f.Has(w.Fact) {
			names = append(names, w.Name)
		}
	}
	return strings.Join(names, " ")
}

// ParseFacts reads the cell of assume that stands beside a source. With an error, it still returns the facts that it knows.
func ParseFacts(cell, source string) (facts Facts, err error) {
	if cell == "" {
		return 0, nil
	}
	scheme := SchemeOf(source)
	for name := range strings.FieldsSeq(cell) {
		switch i := indexOfWord(name); {
		case i < 0:
			err = fmt.Errorf("assume has the unknown word %.40q; %s", name, wordsFor(scheme))
		case !slices.Contains(Words[i].Schemes, scheme):
			err = fmt.Errorf("assume has %s, which is only for %s; %s", Words[i].Name, strings.Join(Words[i].Schemes, ", "), wordsFor(scheme))
		default:
			facts |= Words[i].Fact
		}
	}
	return facts, err
}

// SpellFacts gives a cell its one spelling, unless it has an unknown word.
func SpellFacts(cell string) string {
	var facts Facts
	for name := range strings.FieldsSeq(cell) {
		i := indexOfWord(name)
		if i < 0 {
			return cell
		}
		facts |= Words[i].Fact
	}
	return facts.String()
}

// WordOf is zero unless it is given one fact.
func WordOf(fact Facts) Word {
	if i := slices.IndexFunc(Words, func(w Word) bool { return w.Fact == fact }); i >= 0 {
		return Words[i]
	}
	return Word{}
}

func indexOfWord(name string) int {
	return slices.IndexFunc(Words, func(w Word) bool { return strings.EqualFold(w.Name, name) })
}

// SchemeOf is in lower case.
func SchemeOf(source string) string {
	scheme, _, _ := strings.Cut(source, "://")
	return strings.ToLower(scheme)
}

func wordsFor(scheme string) string {
	var names []string
	for _, w := range Words {
		if slices.Contains(w.Schemes, scheme) {
			names = append(names, w.Name)
		}
	}
	switch {
	case scheme == "":
		return "a sensor with no source takes none"
	case names == nil:
		return "this kind of source takes none"
	}
	return fmt.Sprintf("this source takes %s, with spaces between them", strings.Join(names, ", "))
}

// Of is Parse for a sensor, whose facts the source then holds.
// A word of a later release is skipped, which only leaves its guard in place.
func Of(spec wire.Spec) (Source, error) {
	parsed, err := Parse(spec.Source)
	if err != nil || spec.Assume == "" {
		return parsed, err
	}
	facts, _ := ParseFacts(spec.Assume, spec.Source)
	return parsed.with(facts), nil
}

// FedFor is FedOf for a sensor, whose facts the source then holds.
func FedFor(spec wire.Spec) Fed {
	from := FedOf(spec.Source)
	if from == nil || spec.Assume == "" {
		return from
	}
	facts, _ := ParseFacts(spec.Assume, spec.Source)
	return from.with(facts).(Fed)
}

func (r Register) with(f Facts) Source { r.Facts = f; return r }
func (n Node) with(f Facts) Source     { n.Facts = f; return n }
func (o Object) with(f Facts) Source   { o.Facts = f; return o }
func (k Key) with(f Facts) Source      { k.Facts = f; return k }
func (l Linked) with(f Facts) Source   { l.Facts = f; return l }
func (t Topic) with(f Facts) Source    { t.Facts = f; return t }
func (m Metric) with(f Facts) Source   { m.Facts = f; return m }

// Need is something that a source neither proves nor states. Either of Option and Fact meets it, and one may be zero.
// It names no particular sensor or address, so that all the sensors with one need can be listed together.
type Need struct {
	// Risk is what could go wrong, as a clause: "a gateway may go on serving a lost device's last value".
	Risk string
	// Option is the text to add to the source: "heartbeat=holding/ADDRESS".
	Option string
	Fact   Facts
}

// NeedsOf lists what a sensor's source lacks. It is empty for one that cannot be parsed.
func NeedsOf(spec wire.Spec) []Need {
	parsed, err := Of(spec)
	if err != nil {
		return nil
	}
	facts, _ := ParseFacts(spec.Assume, spec.Source)
	return slices.DeleteFunc(parsed.needs(spec), func(n Need) bool { return n.Fact != 0 && facts.Has(n.Fact) })
}
