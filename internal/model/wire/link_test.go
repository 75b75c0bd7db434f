package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// ends is both ends of a link.
type ends struct {
	t               testing.TB
	process, server *Connection
}

func connect(t testing.TB) *ends { return &ends{t, NewConnection(), NewConnection()} }

func (c *ends) body(message []byte) []byte {
	size, n := binary.Uvarint(message)
	if int(size) != len(message)-n {
		c.t.Fatalf("a message of %d bytes gives its length as %d", len(message)-n, size)
	}
	return message[n:]
}

func (c *ends) up(up *Up) (got *Up, size int) {
	c.t.Helper()
	message := c.process.Up.AppendUp(nil, up)
	got, err := c.server.Up.ReadUp(c.body(message))
	if err != nil {
		c.t.Fatalf("%+v: %v", up, err)
	}
	return got, len(message)
}

func (c *ends) down(down *Down) (got *Down, size int) {
	c.t.Helper()
	message := c.server.Down.AppendDown(nil, down)
	got, err := c.process.Down.ReadDown(c.body(message))
	if err != nil {
		c.t.Fatalf("%+v: %v", down, err)
	}
	return got, len(message)
}

// fill gives every field of v a value, which is often zero and often one that it has had before.
// It finds the fields by reflection, so one that the codec does not know of fails the test.
func fill(random *rand.Rand, v reflect.Value) {
	switch v.Interface().(type) {
	case Command, Terms, Promise, Report:
		defer dropUnused(v.Addr().Interface())
	case time.Duration, clock.Time:
		v.SetInt(random.Int64N(1<<random.IntN(40)) * int64(time.Millisecond))
		return
	}
	if v.Kind() != reflect.Struct && random.IntN(3) == 0 {
		return
	}
	switch number := random.Uint64() >> (62 * random.IntN(2)); {
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				fill(random, value)
			}
		}
	case v.Kind() == reflect.Slice:
		for i := range 1 + random.IntN(3) {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
			fill(random, v.Index(i))
		}
	case v.Kind() == reflect.Array:
		for _, item := range v.Seq2() {
			fill(random, item)
		}
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(random, v.Elem())
	case v.CanInt():
		v.SetInt(int64(number))
	case v.CanUint():
		v.SetUint(number)
	case v.CanFloat():
		v.SetFloat([]float64{float64(number), random.NormFloat64(), float64(random.IntN(50)) / 10, 1e300}[random.IntN(4)])
	case v.Kind() == reflect.String:
		v.SetString(strconv.Itoa(random.IntN(9)))
	default:
		v.SetBool(true)
	}
}

// dropUnused clears the fields that mean nothing beside the others, and so are not sent.
func dropUnused(message any) {
	switch m := message.(type) {
	case *Command:
		if !m.Probe {
			m.From, m.Through = 0, 0
		}
	case *Report:
		m.Skipped, m.HeldFor = 0, 0 // No value here is NaN, and a station passes on no HeldFor.
	case *Terms:
		if m.Rule == Unchanged {
			*m = Terms{Rule: Unchanged}
		}
	case *Promise:
		if !m.Live() {
			*m = Promise{}
		}
	}
}

func filled[T any](random *rand.Rand) *T {
	message := new(T)
	fill(random, reflect.ValueOf(message).Elem())
	return message
}

func TestSkippedSamplesSurviveTheLink(t *testing.T) {
	sent := Report{Seq: 1, Values: []float64{1, math.NaN(), math.NaN(), 2}, Skipped: 0b100}
	if got, _ := connect(t).up(&Up{Frames: []Frame{{Reports: []Report{sent}}}}); got.Frames[0].Reports[0].Skipped != sent.Skipped {
		t.Errorf("got %+v", got)
	}
}

func TestEveryFieldSurvivesTheLink(t *testing.T) {
	random, link := rand.New(rand.NewPCG(1, 1)), connect(t)
	for range 1000 {
		up, down := filled[Up](random), filled[Down](random)
		if got, _ := link.up(up); !reflect.DeepEqual(got, up) {
			t.Fatalf("sent\n%+v\nand got\n%+v", up, got)
		}
		if got, _ := link.down(down); !reflect.DeepEqual(got, down) {
			t.Fatalf("sent\n%+v\nand got\n%+v", down, got)
		}
		var passed Frames
		data, _ := Frames(up.Frames).MarshalMsg(nil)
		if rest, err := passed.UnmarshalMsg(data); err != nil || len(rest) > 0 || !reflect.DeepEqual([]Frame(passed), up.Frames) {
			t.Fatalf("a server passed on\n%+v\nas\n%+v: %v", up.Frames, passed, err)
		}
	}
}

func TestClocksAreRoundedDownAndLagsUp(t *testing.T) {
	const tick = clock.Time(Tick)
	got, _ := connect(t).up(&Up{Echo: 3*tick - 1, Held: 2*Tick - 1, Frames: []Frame{
		{Sampling: -1, Vouch: &Vouch{Through: -7}, Health: []Health{{Lag: 1, SilentFor: time.Second + 1}}},
	}})
	want := &Up{Echo: 2 * tick, Held: Tick, Frames: []Frame{
		{Sampling: -tick, Vouch: &Vouch{Through: -7}, Health: []Health{{Lag: time.Millisecond, SilentFor: 1001 * time.Millisecond}}},
	}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestVouchAndItsAcknowledgementTakeUnderThreeBytes(t *testing.T) {
	const stations = 4000
	link, size := connect(t), 0
	for second := range int64(5) {
		now := clock.StartOf(second+100, time.Second)
		up, down := &Up{Generation: 1, Process: 1 << 63, Move: 1, Echo: now + clock.Time(second)*1e6}, &Down{Generation: 1, Server: 1, Sent: now}
		for i := range clock.Time(stations) {
			name, seq := fmt.Sprint("substation-", i), uint64(second+1)
			up.Frames = append(up.Frames, Frame{Station: name, Incarnation: 1 << 32, Seq: seq, Sampling: now + i*1e5, Vouch: &Vouch{Through: now}})
			down.Orders = append(down.Orders, Order{Station: name, Ack: seq, VouchEvery: time.Second, VouchFor: 3 * time.Second, Patience: 1e8})
		}
		_, upSize := link.up(up)
		_, downSize := link.down(down)
		size = upSize + downSize
	}
	if size > 5*stations/2 {
		t.Errorf("they took %.2f", float64(size)/stations)
	}
}

func TestReadingsAreExactAndTakeLittleMoreThanTheirChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	noise := func() float64 { return float64(random.IntN(8)) } // three bits
	decimal := func(text string) float64 { v, _ := strconv.ParseFloat(text, 64); return v }
	for name, c := range map[string]struct {
		read     func() float64
		mostBits float64
	}{
		"a register":          {func() float64 { return 30000 + noise() }, 6},
		"tenths":              {func() float64 { return (-2300 + noise()) / 10 }, 6},
		"an awkward scale":    {func() float64 { return (20000 + noise()) * 3616898 / 1e9 }, 6},
		"a switch":            {func() float64 { return float64(random.IntN(2)) }, 4},
		"a large counter":     {func() float64 { return (123456789012 + noise()) / 100 }, 6},
		"any float32 at all":  {func() float64 { return decimal(fmt.Sprint(1000 * random.Float32())) }, 29},
		"any float64 at all":  {func() float64 { return 1000 * random.Float64() }, 59},
		"leaps of every size": {func() float64 { return random.NormFloat64() * math.Pow(10, 600*random.Float64()-300) }, 146},
	} {
		const sensors, samples = 100, 60
		link, bytes := connect(t), 0
		for k := range int64(2 * samples) {
			row := Row{Sample: k}
			for i := range uint16(sensors) {
				row.Readings = append(row.Readings, Reading{i, c.read()})
			}
			got, size := link.up(&Up{Frames: []Frame{{Seq: uint64(k), Rows: []Row{row}}}})
			if !reflect.DeepEqual(got.Frames[0].Rows[0], row) {
				t.Fatalf("%s: sent %v, and got %v", name, row, got.Frames[0].Rows[0])
			}
			bytes += size * int(k/samples)
		}
		if bits := float64(8*bytes) / (sensors * samples); bits > c.mostBits {
			t.Errorf("%s: %.1f bits a reading, want at most %g", name, bits, c.mostBits)
		}
	}
}

func TestLinkCarriesMoreStationsThanItRemembers(t *testing.T) {
	link, down := connect(t), &Down{}
	for i := range maxNumbered + 9 {
		down.Orders = append(down.Orders, Order{Station: strconv.Itoa(i), Ack: 5})
	}
	for range 2 {
		if got, _ := link.down(down); !reflect.DeepEqual(got, down) || len(link.process.Down.stations) != maxNumbered {
			t.Fatalf("the orders changed, or %d stations are remembered", len(link.process.Down.stations))
		}
	}
}

func TestMessageThatIsCutShortOrTooLongIsRefused(t *testing.T) {
	link := connect(t)
	body := link.body(new(Codec).AppendUp(nil, &Up{Process: 7, Frames: []Frame{{Station: "s", Seq: 9, Vouch: &Vouch{}}}}))
	crowded := link.body(new(Codec).AppendUp(nil, &Up{Frames: []Frame{{Resent: make([]uint16, maxEntries)}}}))
	bad := [][]byte{append(body, 0), crowded}
	for n := range body {
		bad = append(bad, body[:n])
	}
	for _, data := range bad {
		if got, err := new(Codec).ReadUp(data); !errors.Is(err, ErrMalformed) {
			t.Errorf("%d bytes gave %+v, %v", len(data), got, err)
		}
	}
}

// Whatever a link accepts can be passed on to the other servers.
func FuzzRead(f *testing.F) {
	random, link := rand.New(rand.NewPCG(3, 3)), connect(f)
	for range 20 {
		c := NewConnection()
		up := func() []byte { return link.body(c.Up.AppendUp(nil, filled[Up](random))) }
		down := func() []byte { return link.body(c.Down.AppendDown(nil, filled[Down](random))) }
		f.Add(up(), up())
		f.Add(down(), down())
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		c := NewConnection()
		for _, data := range [][]byte{first, second} {
			if _, err := c.Down.ReadDown(data); err != nil {
				c.Down = Codec{log: c.Up.log}
			}
			up, err := c.Up.ReadUp(data)
			if err != nil {
				c.Up = Codec{log: c.Down.log}
				continue
			}
			var passed Frames
			data, _ = Frames(up.Frames).MarshalMsg(nil)
			if _, err := passed.UnmarshalMsg(data); err != nil || len(passed) != len(up.Frames) {
				t.Errorf("%+v could not be passed on: %v", up.Frames, err)
			}
		}
	})
}

func TestThresholdsThatALinkHasCarriedTakeUnderAByteEach(t *testing.T) {
	const marks = 20
	random, link, size := rand.New(rand.NewPCG(4, 4)), connect(t), 0
	for round := range 100 {
		terms := Terms{Rule: Priced}
		// The first rounds overfill the link's memory.
		for i := range marks + 3*maxKnownMarks*max(0, 3-round) {
			terms.Marks = append(terms.Marks, Mark{At: float64(2*i + random.IntN(2)), Rate: Coarse(0.01 * float64(1+i%5/4*random.IntN(2)))})
		}
		down := &Down{Orders: []Order{{Ack: uint64(round + 1), Commands: []Command{{Terms: terms}}}}}
		var got *Down
		if got, size = link.down(down); !reflect.DeepEqual(got, down) || len(link.process.Down.knownMarks) > 2*maxKnownMarks {
			t.Fatalf("round %d: the marks changed, or %d are remembered", round, len(link.process.Down.knownMarks))
		}
	}
	if size > marks+8 {
		t.Errorf("a message of %d took %d", marks, size)
	}
}

func TestAcknowledgementsSurviveInAnyOrderWhileFramesAreOnTheirWay(t *testing.T) {
	random, link := rand.New(rand.NewPCG(6, 6)), connect(t)
	var onTheirWay [][]byte
	var arrived []Frame
	for seq := range uint64(300) {
		up := &Up{}
		for i := range random.IntN(20) + maxLogged*int(seq%100/99) {
			up.Frames = append(up.Frames, Frame{Station: strconv.Itoa(i), Seq: seq + 1})
		}
		onTheirWay = append(onTheirWay, link.process.Up.AppendUp(nil, up))
		for ; len(onTheirWay) > random.IntN(4); onTheirWay = onTheirWay[1:] {
			got, _ := link.server.Up.ReadUp(link.body(onTheirWay[0]))
			arrived = append(arrived, got.Frames...)
		}
		down := &Down{}
		for range min(len(arrived), random.IntN(20)) {
			f := arrived[len(arrived)-1-random.IntN(min(len(arrived), 3*reachBack))]
			down.Orders = append(down.Orders, Order{Station: f.Station, Ack: f.Seq})
		}
		if got, _ := link.down(down); !reflect.DeepEqual(got, down) || len(link.server.Up.log.frames) > maxLogged {
			t.Fatalf("sent %+v, and got %+v, with %d frames logged", down, got, len(link.server.Up.log.frames))
		}
	}
}

func TestExtremesThatALinkHasLatelyCarriedTakeAboutAByteEach(t *testing.T) {
	const extremes = 8
	link, size := connect(t), 0
	for round := range 4 {
		terms := Terms{Rule: Priced}
		// The first rounds overfill the link's memory.
		for i := range extremes + maxKnownExtremes*max(0, 2-round) {
			terms.Extremes = append(terms.Extremes, Extreme{Cut: float64(22800+i) / 100, Accuracy: 0.4, Rate: Coarse(0.3), Volatility: Coarse(0.2)})
		}
		down := &Down{Orders: []Order{{Ack: uint64(round + 1), Commands: []Command{{Terms: terms}}}}}
		var got *Down
		if got, size = link.down(down); !reflect.DeepEqual(got, down) || len(link.process.Down.knownExtremes) > maxKnownExtremes {
			t.Fatalf("round %d: the extremes changed, or %d are remembered", round, len(link.process.Down.knownExtremes))
		}
	}
	if size > extremes+8 {
		t.Errorf("a message of %d took %d", extremes, size)
	}
}
