package devicetest

import (
	"bytes"
	"encoding/binary"
	"math"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/dnp3/link"
	"halden.example/bracket/internal/testkit/testtool"
)

// The link addresses of an Outstation and its master.
const OutstationAddress, MasterAddress = 10, 3

// Online is the flags of a sound point.
const Online = 0x01

const restarted, noObject, badParameter = 0x80, 0x02, 0x04

// Point is the state of a DNP3 point.
type Point struct {
	Flags byte
	Value float64
	// NoFloat says that it is missing when it is asked for as one.
	NoFloat bool
}

// Outstation is a DNP3 mock on loopback. Like a stock one, it has one connection at a time, and repeats its last reply
// to a request that is the same as the last. Any request but a read of static values or a confirm fails the test.
// Its fields may be changed only inside Do.
type Outstation struct {
	// Address is HOST:PORT.
	Address string
	// Point gives a point of a group as it is read, or false if there is none.
	Point func(group byte, index int) (Point, bool)
	// FragmentSize bounds the objects in each fragment. Errors is added to the second byte of every reply's indications.
	FragmentSize int
	Errors       byte
	// ConfirmedLink has it ask for each frame to be acknowledged, and send each twice.
	ConfirmedLink bool
	// While Stalled, its replies queue as at a gateway, which gives them to whoever is connected when that ends.
	Stalled bool
	// Variation, unless it is nil, chooses the one in which it gives a point. With AllOrNothing, it gives none if it lacks one.
	// With StopsShort, it gives those before the first that it lacks.
	Variation                func(group, asked byte) byte
	AllOrNothing, StopsShort bool
	// With NoFloats, it refuses the whole of a request that asks for one. Integer, unless it is nil, makes an analog's integer from its value.
	NoFloats bool
	Integer  func(index int, value float64) float64
	// FloatErrors is what it indicates for a point with NoFloat. With FallsBack, it gives integers for all of such a request instead,
	// and with Ignores it sends no reply.
	FloatErrors        byte
	FallsBack, Ignores bool
	// Noise comes before each fragment.
	Noise []byte
	// IdleLimit, unless it is zero, is how long it keeps a connection on which no frame comes.
	IdleLimit time.Duration
	// Traffic is every frame, and Reads counts the requests.
	Traffic []Sent
	Reads   int

	tb          testing.TB
	mu          sync.Mutex
	conn        net.Conn
	joiner      link.Joiner
	splitter    link.Splitter
	countBit    byte
	lastRequest []byte
	// reply is the fragments of the last, of which it has sent that many.
	reply  [][]byte
	sent   int
	queued []byte
}

// Sent is some frames that went one way.
type Sent struct {
	ByMaster bool
	Bytes    []byte
}

// StartOutstation starts one that stops when its test ends.
func StartOutstation(tb testing.TB, point func(group byte, index int) (Point, bool)) *Outstation {
	tb.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testtool.Must(tb, err)
	o := &Outstation{Address: listener.Addr().String(), Point: point, FragmentSize: 2044, FloatErrors: badParameter, tb: tb}
	var running sync.WaitGroup
	running.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			o.Do(func() { o.HangUp(); o.conn = conn })
			running.Go(func() { o.serve(conn) })
		}
		o.Do(o.HangUp)
	})
	tb.Cleanup(func() {
		_ = listener.Close()
		running.Wait()
	})
	return o
}

// Do holds the outstation still. The methods below need that.
func (o *Outstation) Do(change func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
	if !o.Stalled && o.conn != nil && len(o.queued) > 0 {
		_, _ = o.conn.Write(o.queued)
		o.Traffic, o.queued = append(o.Traffic, Sent{false, o.queued}), nil
	}
}

// HangUp ends its connection.
func (o *Outstation) HangUp() {
	if o.conn != nil {
		_ = o.conn.Close()
	}
	o.conn = nil
}

// Restart also loses all that it has queued or remembered.
func (o *Outstation) Restart() {
	o.HangUp()
	o.lastRequest, o.reply, o.queued = nil, nil, nil
}

// SendLink sends a primary frame with no data.
func (o *Outstation) SendLink(function byte) {
	o.queued = (&link.Frame{Control: link.Primary | function, To: MasterAddress, From: OutstationAddress}).Append(o.queued)
}

// Send sends a fragment to a master.
func (o *Outstation) Send(master uint16, fragment []byte) {
	frames := o.splitter.Append(nil, link.Frame{Control: link.Primary | link.Data, To: master, From: OutstationAddress}, fragment)
	if o.queued = append(o.queued, o.Noise...); !o.ConfirmedLink {
		o.queued = append(o.queued, frames...)
		return
	}
	const countIsValid = 0x10
	o.SendLink(link.Reset)
	o.countBit = link.CountBit
	for each := bytes.NewReader(frames); each.Len() > 0; o.countBit ^= link.CountBit {
		f := testtool.MustGet(link.Read(each))
		f.Control = link.Primary | countIsValid | o.countBit | link.ConfirmedData
		o.queued = f.Append(f.Append(o.queued))
	}
}

// Overhear takes a request of another master with the same address, and sends that one the reply.
func (o *Outstation) Overhear(request []byte) {
	o.lastRequest, o.reply = request, o.answer(request, false)
}

// LastRequest is its latest read.
func (o *Outstation) LastRequest() []byte { return slices.Clone(o.lastRequest) }

func (o *Outstation) serve(conn net.Conn) {
	defer conn.Close()
	for f, err := link.Read(conn); err == nil; f, err = link.Read(conn) {
		o.Do(func() {
			if o.Traffic = append(o.Traffic, Sent{true, f.Append(nil)}); o.IdleLimit > 0 {
				_ = conn.SetReadDeadline(time.Now().Add(o.IdleLimit))
			}
			if f.To == OutstationAddress && f.Control == link.FromMaster|link.Primary|link.Data {
				o.take(f.From, o.joiner.Take(f.Data))
			}
		})
	}
}

func (o *Outstation) take(master uint16, request []byte) {
	const confirm, read = 0, 1
	switch {
	case request == nil:
		return
	case request[1] == read:
		if o.Reads++; !bytes.Equal(request, o.lastRequest) {
			o.Overhear(request)
		}
		if o.sent = 0; o.reply == nil {
			return
		}
	case request[1] != confirm:
		o.tb.Errorf("the outstation was sent function %d", request[1])
		return
	case o.sent >= len(o.reply) || request[0]&0x1f != o.reply[o.sent-1][0]&0x1f:
		return
	}
	o.Send(master, o.reply[o.sent])
	o.sent++
}

func (o *Outstation) answer(request []byte, asIntegers bool) (fragments [][]byte) {
	bodies, errs, lacks := [][]byte{nil}, o.Errors, false
	for rest := request[2:]; len(rest) > 0; {
		header, first, last := rest[:3], int(rest[3]), int(rest[4])
		width := 1 + int(header[2])
		if width == 2 {
			first, last = int(binary.LittleEndian.Uint16(rest[3:])), int(binary.LittleEndian.Uint16(rest[5:]))
		}
		if rest = rest[3+2*width:]; o.Variation != nil {
			header = []byte{header[0], o.Variation(header[0], header[1]), header[2]}
		}
		isFloat := header[0] == 30 && header[1] == 5
		if isFloat && asIntegers {
			header, isFloat = []byte{30, 1, header[2]}, false
		} else if isFloat && o.NoFloats {
			bodies, errs = [][]byte{nil}, errs|noObject
			break
		}
		// stopAt is where the open header has its last index, or 0.
		for stopAt := 0; first <= last; first++ {
			p, exists := o.Point(header[0], first)
			switch noFloat := isFloat && p.NoFloat; {
			case !exists:
				errs, lacks = errs|badParameter, true
			case noFloat && o.Ignores:
				return nil
			case noFloat && o.FallsBack:
				return o.answer(request, true)
			case noFloat:
				errs, lacks = errs|o.FloatErrors, true
			}
			if !exists || isFloat && p.NoFloat || o.StopsShort && lacks {
				stopAt = 0
				continue
			}
			if header[0] == 30 && !isFloat && o.Integer != nil {
				p.Value = o.Integer(first, p.Value)
			}
			if len(bodies[len(bodies)-1]) > o.FragmentSize-12 {
				bodies, stopAt = append(bodies, nil), 0
			}
			body, index := bodies[len(bodies)-1], binary.LittleEndian.AppendUint16(nil, uint16(first))[:width]
			if stopAt == 0 {
				body = slices.Concat(body, header, index, index)
				stopAt = len(body) - width
			}
			copy(body[stopAt:], index)
			bodies[len(bodies)-1] = o.appendPoint(body, header[0], header[1], p)
		}
	}
	if o.AllOrNothing && lacks {
		bodies = [][]byte{nil}
	}
	for i, body := range bodies {
		control := (request[0] + byte(i)) & 0x0f
		if i == 0 {
			control |= 0x80
		}
		if control |= 0x20; i == len(bodies)-1 {
			control ^= 0x60 // The last is final, and wants no confirm.
		}
		fragments = append(fragments, append([]byte{control, 0x81, restarted, errs}, body...))
	}
	return fragments
}

func (o *Outstation) appendPoint(to []byte, group, variation byte, p Point) []byte {
	to = append(to, p.Flags)
	switch [2]byte{group, variation} {
	case [2]byte{1, 2}:
		to[len(to)-1] |= byte(p.Value) << 7
	case [2]byte{20, 1}, [2]byte{30, 1}:
		to = binary.LittleEndian.AppendUint32(to, uint32(int64(p.Value)))
	case [2]byte{20, 5}, [2]byte{30, 3}:
		to = binary.LittleEndian.AppendUint32(to[:len(to)-1], uint32(int64(p.Value)))
	case [2]byte{20, 6}, [2]byte{30, 4}:
		to = binary.LittleEndian.AppendUint16(to[:len(to)-1], uint16(int64(p.Value)))
	case [2]byte{20, 2}, [2]byte{30, 2}:
		to = binary.LittleEndian.AppendUint16(to, uint16(int64(p.Value)))
	case [2]byte{30, 5}:
		to = binary.LittleEndian.AppendUint32(to, math.Float32bits(float32(p.Value)))
	default:
		o.tb.Errorf("the outstation was asked for group %d, variation %d", group, variation)
	}
	return to
}
