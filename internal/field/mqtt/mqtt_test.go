package mqtt

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

const metricSource = "sparkplug://b/g/n?deadband=0&heartbeat_ms=9000&metric="

var noon = time.Unix(1_800_000_000, 0)

// yard is a Client whose broker answers at once. Its wall clock stands at noon, unless a test sets sinceNoon.
type yard struct {
	*Client
	now        clock.Time
	sinceNoon  time.Duration
	connection uint64
	opened     bool
	sent       []packets.ControlPacket
	failure    error
	values     map[string]feed.Value
	filters    map[string]bool
	refusing   bool
	rebirths   int
}

func newYard(sources ...string) *yard {
	y := &yard{values: map[string]feed.Value{}, filters: map[string]bool{}}
	y.Client = New(Config{
		Out: y, Memory: Lessons{}, Wait: 5 * time.Second, Unused: func(string, error) {}, Changed: func(_ source.Broker, cause error) { y.failure = cause },
		Put: func(_ clock.Time, address string, v *feed.Value) feed.Use {
			y.values[address] = *v
			return feed.Sampled
		},
	})
	y.sinceNoon = -time.Hour
	y.enrol(0, sources...)
	y.sinceNoon = 0
	return y
}

func (y *yard) Open(id uint64, _ source.Broker) { y.connection, y.opened = id, false }
func (y *yard) Close(uint64)                    { y.connection, y.sent = 0, nil }
func (y *yard) Send(_ uint64, data []byte) {
	y.sent = append(y.sent, testtool.MustGet(packets.ReadPacket(bytes.NewReader(data))))
}

// specsOf takes each source's facts from after a tab.
func specsOf(sources ...string) (specs []wire.Spec) {
	for _, text := range sources {
		text, facts, _ := strings.Cut(text, "\t")
		specs = append(specs, wire.Spec{Source: text, Assume: facts, Period: time.Second})
	}
	return specs
}

func (y *yard) enrol(station int, sources ...string) {
	y.Enrol(y.now, station, specsOf(sources...))
	y.pass(2 * time.Second)
}

func (y *yard) tell(kind EventKind, data []byte) {
	y.Take(y.now, &Event{Kind: kind, Connection: y.connection, At: y.now, Wall: noon.Add(y.sinceNoon), Data: data})
}

func (y *yard) pass(d time.Duration) {
	for end := y.now.Add(d); y.now < end; y.now = y.now.Add(25 * time.Millisecond) {
		if y.Tick(y.now); !y.opened {
			y.opened = true
			y.tell(Opened, nil)
		}
		for len(y.sent) > 0 {
			request := y.sent[0]
			y.sent = y.sent[1:]
			y.tell(Received, y.answer(request))
		}
	}
}

func (y *yard) answer(request packets.ControlPacket) []byte {
	id := binary.BigEndian.AppendUint16(nil, request.Details().MessageID)
	switch r := request.(type) {
	case *packets.ConnectPacket:
		return sized(0x20, []byte{0, 0})
	case *packets.PingreqPacket:
		return sized(0xd0)
	case *packets.SubscribePacket:
		for i, filter := range r.Topics {
			if y.filters[filter] = !y.refusing; y.refusing {
				r.Qoss[i] = 0x80
			}
		}
		return sized(0x90, id, r.Qoss)
	case *packets.UnsubscribePacket:
		for _, filter := range r.Topics {
			delete(y.filters, filter)
		}
		return sized(0xb0, id)
	}
	y.rebirths++
	return nil
}

// sized is both an MQTT packet and a field of a protocol buffer.
func sized(first byte, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return append(binary.AppendUvarint([]byte{first}, uint64(len(body))), body...)
}

func whole(field byte, v uint64) []byte { return binary.AppendUvarint([]byte{field << 3}, v) }

func publication(topic string, payload ...[]byte) []byte {
	return sized(0x30, []byte{0, byte(len(topic))}, []byte(topic), slices.Concat(payload...))
}

func fromNode(kind string, seq uint64, fields ...[]byte) []byte {
	return publication("spBv1.0/g/"+kind+"/n", append(fields, whole(3, seq))...)
}

// int16Metric has no name if that is empty.
func int16Metric(name string, alias, value uint64, more ...[]byte) []byte {
	return sized(2<<3|2, sized(1<<3|2, []byte(name)), whole(2, alias), whole(4, 2), whole(10, value), slices.Concat(more...))
}

func (y *yard) shown(text string) string {
	switch v, found := y.values[source.FedOf(specsOf(text)[0].Source).Address()]; {
	case !found:
		return "nothing"
	case v.Rival:
		return "a doubt"
	case v.Bad != "":
		return v.Bad
	default:
		return fmt.Sprint(v.Number, " of ", v.Age.Round(time.Second))
	}
}

var payloads = []struct{ options, payload, want string }{
	{"", " 94.5\n", "94.5 of 0s"}, {"", "true", "1 of 0s"}, {"", `"-7e1"`, "-70 of 0s"}, {"", "", "not a finite"}, {"", "NaN", "not a finite"},
	{"", "1e999", "not a finite"}, {"", "0x1p4", "not a finite"}, {"", "94,5", "not a finite"}, {"", "94 C", "not a finite"}, {"", `{"v": 1}`, "json=FIELD"},
	{"json=v", `{"v": null}`, "not a finite"}, {"json=v", `{"V": 1}`, "nothing"}, {"json=v", `{"v": 1`, "not a JSON"}, {"json=v", "7", "not a JSON"},
	{"json=a.1.b", `{"a": [0, {"b": 2}]}`, "2 of 0s"}, {"json=a.b", `{"a.b": 3, "a": {"b": 4}}`, "3 of 0s"}, {"json=a.b", `{"a": null}`, "not a finite"},
	{"json=v&time=t", `{"v": 1, "t": 1799999940}`, "1 of 1m0s"}, {"json=v&time=t", `{"v": 1, "t": 1799999940000}`, "1 of 1m0s"},
	{"json=v&time=t", `{"v": 1, "t": "1799999940000000000"}`, "1 of 1m0s"}, {"json=v&time=t", `{"v": 1, "t": "2027-01-15T08:59:00+01:00"}`, "1 of 1m0s"},
	{"json=v&time=t", `{"v": 1, "t": "2027-01-15T07:59:00"}`, "with a zone"}, {"json=v&time=t", `{"v": 1, "t": "0001-01-01T00:00:00Z"}`, "since 2001"},
	{"json=v&time=t", `{"v": 1, "t": 86400}`, "since 2001"}, {"json=v&time=t", `{"v": 1, "t": 1800000002}`, "ahead"}, {"json=v&time=t", `{"v": 1}`, `lacks the field "t"`},
}

func TestPayloadGivesItsNumberAndAgeOrTheCause(t *testing.T) {
	for _, c := range payloads {
		y := newYard("mqtt://b/t?" + c.options)
		y.tell(Received, publication("t", []byte(c.payload)))
		if got := y.shown("mqtt://b/t?" + c.options); !strings.Contains(got, c.want) {
			t.Errorf("with %q, %s gave %s, want %s", c.options, c.payload, got, c.want)
		}
	}
}

func TestCopyOfAMessageDoesNotUndoWhatFollowedIt(t *testing.T) {
	live := func(value string, ago int64) []byte {
		return publication("t", fmt.Appendf(nil, `{"v": %s, "t": %d}`, value, noon.Unix()-ago))
	}
	retained := func(value string, ago int64) []byte { return append([]byte{0x31}, live(value, ago)[1:]...) }
	will := publication("t", []byte("offline"))
	for i, c := range []struct {
		second, third []byte
		want          string
	}{
		{will, retained("10", 5), "not a JSON"}, {will, live("10", 5), "not a JSON"}, {will, retained("20", 4), "not a JSON"},
		{live("90", 5), retained("10", 5), "a doubt"}, {live("null", 5), retained("10", 5), "not a finite"},
		{will, live("20", 4), "20 of 4s"}, {will, retained("20", -1), "not a JSON"}, {retained("20", 3), live("15", 4), "retained"},
		{retained("20", 3), live("15", 3), "retained"}, {retained("10", 3), live("15", 3), "a doubt"},
	} {
		const text = "mqtt://b/t?json=v&time=t"
		y := newYard(text)
		if y.tell(Received, slices.Concat(live("10", 5), c.second, c.third)); !strings.Contains(y.shown(text), c.want) {
			t.Errorf("case %d gave %s, want %s", i, y.shown(text), c.want)
		}
	}
}

func TestValueWithTheTimestampOfARetainedOneMayBeTheOlder(t *testing.T) {
	const text = "mqtt://b/t?json=v&time=t"
	y, retained := newYard(text), publication("t", []byte(`{"v": 20, "t": 1799999999}`))
	if y.tell(Received, slices.Concat([]byte{0x31}, retained[1:], publication("t", []byte(`{"v": 10, "t": 1799999999}`)))); y.shown(text) != "nothing" {
		t.Errorf("it gave %s", y.shown(text))
	}
}

func TestRetainedMessageCanOnlyTakeAValueBack(t *testing.T) {
	message := func(value string, ago int64) []byte {
		return publication("t", fmt.Appendf(nil, `{"v": %s, "t": %d}`, value, noon.Unix()-ago))
	}
	for i, c := range []struct {
		options        string
		live, retained []byte
		want           string
	}{
		{"", nil, message("20", 0), "nothing"}, {"&time=t", nil, message("20", 0), "nothing"},
		{"", message("10", 5), message("10", 0), "10 of 0s"}, {"&time=t", message("10", 5), message("10", 0), "10 of 5s"},
		{"", message("10", 5), message("20", 9), "retained"}, {"&time=t", message("10", 5), message("20", 9), "10 of 5s"},
		{"&time=t", message("10", 5), message("20", 5), "retained"}, {"&time=t", message("10", 5), message("20", 0), "retained"},
		{"", message("0", 5), message("null", 0), "retained"}, {"&time=t", message("0", 5), publication("t", []byte("offline")), "retained"},
	} {
		text := "mqtt://b/t?json=v" + c.options
		y := newYard(text)
		if y.tell(Received, slices.Concat(c.live, []byte{0x31}, c.retained[1:])); !strings.Contains(y.shown(text), c.want) {
			t.Errorf("case %d gave %s, want %s", i, y.shown(text), c.want)
		}
	}
}

// A later date could pass the instant at which a station took the sensor up.
func TestClockThatIsAheadMakesNoValueNewer(t *testing.T) {
	const text = "mqtt://b/t?json=v&time=t"
	stamp := func(ago time.Duration) uint64 { return uint64(noon.Add(100*time.Millisecond - ago).UnixMilli()) }
	late := publication("t", fmt.Appendf(nil, `{"v": 10, "t": %d}`, stamp(time.Second)))
	y := newYard(text, metricSource+"m")
	y.tell(Received, slices.Concat(late, fromNode("NBIRTH", 0, int16Metric("m", 1, 10, whole(3, stamp(time.Second))))))
	for _, from := range []string{text, metricSource + "m"} {
		v := y.values[source.FedOf(from).Address()]
		if age := y.now.Sub(v.After) + v.Age; v.Number != 10 || age != time.Second {
			t.Errorf("%s has %v with an age of %v, want 10 and 1s", from, v.Number, age)
		}
	}
}

func nodeCases() map[string]struct {
	data []byte
	want string
} {
	ago := func(field byte, seconds int64) []byte { return whole(field, uint64(noon.UnixMilli()-1000*seconds)) }
	var bomb bytes.Buffer
	deflater := zlib.NewWriter(&bomb)
	_, _ = deflater.Write(bytes.Repeat(whole(3, 0), MaxMessageBytes))
	_ = deflater.Close()
	birth := fromNode("NBIRTH", 255, ago(1, 5), int16Metric("bdSeq", 0, 3), int16Metric("m", 1, 10), int16Metric("other", 2, 1))
	then := func(more ...[]byte) []byte { return slices.Concat(birth, slices.Concat(more...)) }
	return map[string]struct {
		data []byte
		want string
	}{
		"a birth":                 {birth, "10 of 5s"},
		"a retained birth":        {append([]byte{0x31}, birth[1:]...), "nothing"},
		"data with no birth":      {fromNode("NDATA", 0, int16Metric("m", 1, 10)), "nothing"},
		"another metric's data":   {then(fromNode("NDATA", 0, ago(1, 2), int16Metric("", 2, 20))), "10 of 2s"},
		"another's queued data":   {then(fromNode("NDATA", 0, ago(1, 0), int16Metric("", 2, 20, ago(3, 3)))), "10 of 3s"},
		"a queue with no stamp":   {then(fromNode("NDATA", 0, int16Metric("", 2, 20, ago(3, 3)))), "10 of 3s"},
		"a death in a queue":      {then(fromNode("NDATA", 0, int16Metric("", 2, 20, ago(3, 3))), publication("spBv1.0/g/DDEATH/n/d", whole(3, 1))), "10 of 3s"},
		"a birth sent late":       {fromNode("NBIRTH", 0, ago(1, 0), int16Metric("m", 1, 10, ago(3, 60)), int16Metric("up", 2, 1, ago(3, 4))), "10 of 4s"},
		"a birth sent again":      {then(fromNode("NDATA", 0, int16Metric("", 1, 20, ago(3, 1))), fromNode("NBIRTH", 0, int16Metric("m", 1, 10, ago(3, 5)))), "a copy"},
		"a metric that is ahead":  {then(fromNode("NDATA", 0, ago(1, 0), int16Metric("", 1, 20, ago(3, -3600)))), "ahead"},
		"one that is born ahead":  {fromNode("NBIRTH", 0, ago(1, 0), int16Metric("m", 1, 10, ago(3, -3600))), "ahead"},
		"another that is ahead":   {then(fromNode("NDATA", 0, ago(1, 0), int16Metric("", 2, 20, ago(3, -3600)))), "10 of 5s"},
		"a short sign":            {then(fromNode("NDATA", 0, int16Metric("", 1, 0xffff))), "-1 of 0s"},
		"too many unsigned bits":  {then(fromNode("NDATA", 0, int16Metric("", 1, 1<<32-1, whole(4, 6)))), "too large for"},
		"history in a birth":      {fromNode("NBIRTH", 0, int16Metric("m", 1, 5, whole(5, 1)), int16Metric("m", 1, 10), int16Metric("m", 1, 6, whole(5, 1))), "10 of 0s"},
		"only history in a birth": {fromNode("NBIRTH", 0, int16Metric("m", 1, 5, whole(5, 1))), "historical"},
		"too many bits":           {then(fromNode("NDATA", 0, int16Metric("", 1, 70000))), "too large for"},
		"an earlier measurement":  {then(fromNode("NDATA", 0, ago(1, 0), int16Metric("", 1, 20, ago(3, 3)))), "20 of 3s"},
		"a queued measurement":    {then(fromNode("NDATA", 0, ago(1, 0), int16Metric("", 1, 20, ago(3, 9)))), "backwards"},
		"later history":           {then(fromNode("NDATA", 0, int16Metric("", 1, 20, ago(3, 3), whole(5, 1)))), "historical"},
		"a queued birth":          {then(fromNode("NBIRTH", 0, ago(1, 9), int16Metric("m", 1, 20))), "backwards"},
		"a clock that is ahead":   {then(fromNode("NDATA", 0, ago(1, -2))), "ahead"},
		"data after a gap":        {then(fromNode("NDATA", 1), fromNode("NDATA", 2, int16Metric("m", 1, 20))), "out of sequence"},
		"a command":               {then(fromNode("NCMD", 9, int16Metric("m", 1, 20))), "10 of 5s"},
		"an earlier will":         {then(fromNode("NDEATH", 0, int16Metric("bdSeq", 0, 2))), "died"},
		"a later will":            {then(fromNode("NDEATH", 0, int16Metric("bdSeq", 0, 4))), "died"},
		"an outlived will":        {then(fromNode("NDEATH", 0, int16Metric("bdSeq", 0, 2)), fromNode("NDATA", 0, ago(1, 0))), "10 of 0s"},
		"a will ahead of data":    {then(fromNode("NDEATH", 0, int16Metric("bdSeq", 0, 2)), fromNode("NDATA", 0, ago(1, 3))), "died"},
		"a will ahead of a birth": {append(fromNode("NDEATH", 0, int16Metric("bdSeq", 0, 3)), birth...), "nothing"},
		"a strange alias":         {then(fromNode("NDATA", 0, int16Metric("", 7, 20))), "did not declare"},
		"a birth of long ago":     {fromNode("NBIRTH", 0, ago(1, 3601), int16Metric("m", 1, 10)), "nothing"},
		"an omitted zero":         {publication("spBv1.0/g/NBIRTH/n", int16Metric("m", 1, 10)), "10 of 0s"},
		"a renamed topic":         {publication("spBv1/0/g/NBIRTH/n", int16Metric("m", 1, 10)), "10 of 0s"},
		"a will":                  {then(fromNode("NDEATH", 0, int16Metric("bdSeq", 0, 3)), fromNode("NDATA", 0)), "died"},
		"a will in words":         {then(publication("spBv1.0/g/NDEATH/n", []byte("offline"))), "died"},
		"a shared alias":          {fromNode("NBIRTH", 0, int16Metric("other", 1, 5), int16Metric("m", 1, 10)), "another metric"},
		"rubbish":                 {then(publication("spBv1.0/g/NDATA/n", []byte("{}"))), "not Sparkplug"},
		"a bomb":                  {then(fromNode("NDATA", 0, sized(4<<3|2, []byte("SPBV1.0_COMPRESSED")), sized(5<<3|2, bomb.Bytes()))), "too large"},
	}
}

func TestMetricHasAValueOnlyWhileItsNodeIsFollowed(t *testing.T) {
	for name, c := range nodeCases() {
		y := newYard(metricSource + "m")
		if y.tell(Received, c.data); !strings.Contains(y.shown(metricSource+"m"), c.want) || y.failure != nil {
			t.Errorf("%s gave %s and the failure %v, want %s", name, y.shown(metricSource+"m"), y.failure, c.want)
		}
	}
}

func TestBirthsAreAskedForSparingly(t *testing.T) {
	y, passive := newYard(metricSource+"m"), newYard(metricSource+"m&rebirth=wait")
	if y.pass(5 * time.Minute); y.rebirths < 10 || y.rebirths > 15 || passive.rebirths > 0 {
		t.Errorf("a silent node was asked %d times, and %d with rebirth=wait", y.rebirths, passive.rebirths)
	}
	y.rebirths = 0
	y.tell(Received, fromNode("NBIRTH", 0))
	y.pass(time.Minute)
	if y.enrol(1, metricSource+"added"); y.rebirths != 2 {
		t.Errorf("a node was asked %d times in the 2 s after a sensor was added", y.rebirths)
	}
}

func TestBirthThatIsAskedForIsDatedAfterItsSensorWasAdded(t *testing.T) {
	y := newYard(metricSource + "m")
	y.tell(Received, fromNode("NBIRTH", 0))
	y.pass(time.Minute)
	added := y.now
	y.Enrol(added, 1, []wire.Spec{{Source: metricSource + "added", Period: time.Second}})
	for y.rebirths = 0; y.rebirths == 0; {
		y.pass(time.Millisecond)
	}
	y.tell(Received, fromNode("NBIRTH", 0, int16Metric("added", 1, 10, whole(3, uint64(noon.UnixMilli()-100))))) // Its clock is behind.
	if v := y.values[source.FedOf(metricSource+"added").Address()]; v.After.Add(-v.Age) < added {
		t.Errorf("it is dated %v too early", added.Sub(v.After)+v.Age)
	}
}

func TestSubscriptionsFollowTheSensorListsAndOutlastARefusal(t *testing.T) {
	y := newYard("mqtt://b/kept", "mqtt://b/moved", "mqtt://b/gone")
	y.enrol(1, "mqtt://b/moved")
	y.refusing = true
	y.enrol(0, "mqtt://b/kept", "mqtt://b/new")
	if _, cause := y.Why(source.FedOf("mqtt://b/new").(source.Published)); !errors.Is(cause, errRefused) {
		t.Errorf("a refused topic has the cause %v", cause)
	}
	y.refusing = false
	if y.pass(askAgain); !reflect.DeepEqual(y.filters, map[string]bool{"kept": true, "moved": true, "new": true}) || y.connection != 1 {
		t.Errorf("connection %d has %v", y.connection, y.filters)
	}
	y.enrol(0, "feed://a")
	if y.enrol(1, "feed://b"); y.connection != 0 {
		t.Error("a connection outlasted its last sensor")
	}
}

func TestStationWithNoSensorsLeavesItsBrokerInTheEnd(t *testing.T) {
	y := newYard("mqtt://b/t")
	y.enrol(0)
	y.enrol(0, "mqtt://b/t")
	y.pass(emptyListWaits)
	if y.enrol(0); y.connection != 1 {
		t.Error("a brief break ended the connection")
	}
	if y.pass(emptyListWaits); y.connection != 0 {
		t.Error("the connection outlasted its sensors")
	}
}

func TestSilentBrokerIsSentLittleAndThenLeft(t *testing.T) {
	y, specs := newYard("mqtt://b/t"), make([]wire.Spec, 5000)
	for i := range specs {
		specs[i] = wire.Spec{Source: fmt.Sprint("mqtt://b/", i), Period: time.Second}
	}
	y.Enrol(0, 1, specs)
	for end := y.now.Add(y.Wait + time.Second); y.failure == nil && y.now < end; y.now = y.now.Add(feed.LookEvery) {
		if y.Tick(y.now); len(y.sent) > openRequests+1 {
			t.Fatalf("%d packets are unanswered", len(y.sent))
		}
		y.tell(Drained, nil)
	}
	if !errors.Is(y.failure, errSilent) {
		t.Errorf("the failure is %v", y.failure)
	}
	if y.pass(3 * time.Second); len(y.filters) != len(specs)+1 {
		t.Errorf("the next connection has %d subscriptions", len(y.filters))
	}
}

func TestHugeMessageIsNotKeptAndSpoilsOnlyItsTopic(t *testing.T) {
	y := newYard("mqtt://b/huge", "mqtt://b/next")
	for chunk := range slices.Chunk(slices.Concat(publication("huge", bytes.Repeat([]byte("0"), 2*MaxMessageBytes)), publication("next", []byte("7"))), 10_000) {
		if y.tell(Received, chunk); len(y.brokers[0].session.frames.partial) > 100_000 {
			t.Fatal("the message is being kept")
		}
	}
	if huge, next := y.shown("mqtt://b/huge"), y.shown("mqtt://b/next"); !strings.Contains(huge, "larger than") || next != "7 of 0s" {
		t.Errorf("the topics gave %s and %s", huge, next)
	}
}

// takeAnything wants finite values that are not from the future, whatever comes.
func takeAnything(t *testing.T, data []byte, pieceBytes int) map[string]feed.Value {
	y := newYard("mqtt://b/t", "mqtt://b/t?json=a.1.b", "mqtt://b/t?json=v&time=t", metricSource+"m", strings.Replace(metricSource, "?", "/d?", 1)+"m")
	for piece := range slices.Chunk(data, pieceBytes) {
		y.tell(Received, piece)
	}
	for address, v := range y.values {
		if math.IsNaN(v.Number) || math.IsInf(v.Number, 0) || v.Age < 0 {
			t.Errorf("%s has %+v", address, v)
		}
	}
	return y.values
}

func FuzzStreamMeansTheSameInPiecesOfAnySize(f *testing.F) {
	for _, c := range nodeCases() {
		f.Add(append(c.data, publication("t", []byte("7"))...), uint8(2))
	}
	f.Fuzz(func(t *testing.T, data []byte, size uint8) {
		if atOnce, inPieces := takeAnything(t, data, len(data)+1), takeAnything(t, data, int(size)+1); !reflect.DeepEqual(atOnce, inPieces) {
			t.Errorf("it gave %v at once, and %v in pieces", atOnce, inPieces)
		}
	})
}

func FuzzPayloadSpoilsNoOtherTopic(f *testing.F) {
	for _, c := range payloads {
		f.Add([]byte(c.payload), []byte(nil))
	}
	quality := sized(9<<3|2, sized(1<<3|2, []byte("Quality")), sized(2<<3|2, whole(3, 192)))
	f.Add(append(whole(3, 0), int16Metric("m", 1, 10, quality)...), append(whole(3, 1), int16Metric("", 1, 20)...))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		for _, topic := range []string{"NDATA/n", "DBIRTH/n/d", "NDEATH/n"} {
			data := slices.Concat(publication("t", first), publication("spBv1.0/g/NBIRTH/n", first), publication("spBv1.0/g/"+topic, second))
			takeAnything(t, data, len(data))
			if v := takeAnything(t, append(data, publication("t", []byte("7"))...), len(data))[source.FedOf("mqtt://b/t").Address()]; v.Number != 7 {
				t.Errorf("the next message gave %+v", v)
			}
		}
	})
}

func FuzzEveryValidSourceCanBeSubscribedTo(f *testing.F) {
	f.Add("mqtt://b/$SYS/a%20b/?user=ann")
	f.Add(metricSource + "m")
	f.Fuzz(func(t *testing.T, text string) {
		if from, valid := source.FedOf(text).(source.Published); valid && !newYard(text).filters[filterOf(from)] {
			t.Error("it has no subscription")
		}
	})
}

func BenchmarkMessageToValue(b *testing.B) {
	for text, payload := range map[string]string{"mqtt://b/t": "94.5", "mqtt://b/t?json=v&time=t": `{"v": 94.5, "unit": "C", "t": 1799999999000}`} {
		b.Run(text, func(b *testing.B) {
			y, data := newYard(text), publication("t", []byte(payload))
			b.ReportAllocs()
			for b.Loop() {
				y.tell(Received, data)
			}
		})
	}
}
