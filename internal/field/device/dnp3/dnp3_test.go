package dnp3

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/dnp3/link"
	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

type point = devicetest.Point

// indexed has 1,000 points in each group, which read as their indexes.
func indexed(_ byte, index int) (point, bool) {
	return point{Flags: devicetest.Online, Value: float64(index)}, index < 1000
}

func sources(o *devicetest.Outstation, points ...string) (all []string) {
	for _, p := range points {
		path, options, _ := bytes.Cut([]byte(p), []byte("?"))
		all = append(all, fmt.Sprintf("dnp3://%s/%d/%s?%smaster=%d", o.Address, devicetest.OutstationAddress, path, options, devicetest.MasterAddress))
	}
	return all
}

func open(t *testing.T, o *devicetest.Outstation, wait time.Duration, points ...string) *devicetest.Site {
	n := line.NewNetwork(line.Options{Dir: t.TempDir(), Wait: wait, FirstConnections: []string{o.Address}}, Speak)
	return devicetest.Open(t, n, sources(o, points...)...)
}

func analogs(n, step int) (points []string, values []any) {
	for i := range n {
		points, values = append(points, fmt.Sprint("analog/", i*step)), append(values, float64(i*step))
	}
	return points, values
}

// eachKind has the values of eachKindsPoints.
func eachKind(group byte, index int) (point, bool) {
	values := map[byte][]float64{1: {1, 0}, 20: {4e9}, 30: {-70000, -300, 49.8, 4980}}[group]
	return point{Flags: devicetest.Online, Value: values[index%len(values)]}, index < source.NoIndex
}

var eachKindsPoints = []string{"binary/0", "binary/1", "counter/7", "analog/0", "analog/1?type=int16&", "analog/302?type=float32&", "analog/3?scale=0.01&offset=1&"}

func TestEachKindOfPointIsReadInOneRequest(t *testing.T) {
	o := devicetest.StartOutstation(t, eachKind)
	site := open(t, o, devicetest.Patience, eachKindsPoints...)
	for range 20 {
		devicetest.Expect(t, site.Read(), 1.0, 0.0, 4e9, -70000.0, -300.0, 49.8, 50.8)
	}
	o.Do(func() {
		if o.Reads != 23 {
			t.Errorf("20 reads, a marker and two looks at integers took %d requests", o.Reads)
		}
	})
}

func TestPointThatIsMissingFlaggedOrNoNumberIsUnknownAlone(t *testing.T) {
	flags := []byte{0x01, 0x00, 0x03, 0x05, 0x09, 0x11, 0x21, 0x41, 0x01}
	o := devicetest.StartOutstation(t, func(_ byte, i int) (point, bool) {
		return point{Flags: flags[i%len(flags)], Value: []float64{5, math.NaN()}[i/8%2]}, i < len(flags)
	})
	points, _ := analogs(8, 1)
	site := open(t, o, devicetest.Patience, append(points, "analog/8?type=float32&", "analog/9")...)
	devicetest.Expect(t, site.Read(), 5.0, "offline", "restart", "out of touch", "forced", "forced", "over its range", "unreliable", "NaN", "no such point")
	o.Do(func() { o.Errors = corruptSettings })
	devicetest.Expect(t, site.Read()[:1], "corrupt")
}

func TestManyPointsComeWholeInAnyFragments(t *testing.T) {
	for _, c := range []struct {
		points, step, fragment int
		confirmed              bool
	}{{900, 1, 2044, false}, {300, 3, 2044, false}, {300, 1, 90, false}, {25, 1, 2044, true}, {300, 1, 600, true}} {
		o := devicetest.StartOutstation(t, indexed)
		o.Do(func() { o.FragmentSize, o.ConfirmedLink = c.fragment, c.confirmed })
		points, values := analogs(c.points, c.step)
		site := open(t, o, devicetest.Patience, points...)
		for range 3 {
			devicetest.Expect(t, site.Read(), values...)
		}
	}
}

func TestReadOf25PointsTakesAtMost360BytesWithHeaders(t *testing.T) {
	o := devicetest.StartOutstation(t, indexed)
	points, values := analogs(25, 1)
	site := open(t, o, devicetest.Patience, points...)
	site.Read()
	site.Read() // Each of the first two is a comparison.
	before := site.Readers[0].Network.Traffic().Bytes
	devicetest.Expect(t, site.Read(), values...)
	const headers = 3 * 52 // The request, the reply and its acknowledgement.
	if took := site.Readers[0].Network.Traffic().Bytes - before + headers; took > 360 {
		t.Errorf("it took %d bytes", took)
	}
}

func TestNothingConnectsBeforeTheFirstConnectionIsApproved(t *testing.T) {
	o, dir := devicetest.StartOutstation(t, indexed), t.TempDir()
	readWith := func(first ...string) []line.Reading {
		site := devicetest.Open(t, line.NewNetwork(line.Options{Dir: dir, FirstConnections: first}, Speak), sources(o, "analog/4")...)
		defer site.Close()
		return site.Read()
	}
	devicetest.Expect(t, readWith(), "--first-connection")
	o.Do(func() {
		if len(o.Traffic) > 0 {
			t.Error("it was sent a frame")
		}
	})
	devicetest.Expect(t, readWith(o.Address), 4.0)
	devicetest.Expect(t, readWith(), 4.0)
	testtool.Must(t, os.Remove(line.ApprovalPath(dir, o.Address)))
	devicetest.Expect(t, readWith(), "--first-connection")
}

func TestStationGivesWayToAMasterThatKeepsTakingTheConnection(t *testing.T) {
	o := devicetest.StartOutstation(t, indexed)
	site := open(t, o, devicetest.Patience, "analog/4")
	for range 2 {
		devicetest.Expect(t, site.Read(), 4.0)
		o.Do(o.HangUp)
	}
	devicetest.Expect(t, site.Read(), "keeps closing")
}

func TestIdleMasterAnswersForItsLinkAndConfirmsNoEvent(t *testing.T) {
	o := devicetest.StartOutstation(t, indexed)
	site := open(t, o, devicetest.Patience, "analog/4")
	site.Read()
	o.Do(func() {
		o.Traffic = nil
		o.SendLink(link.RequestStatus)
		o.Send(devicetest.MasterAddress, []byte{0xf1, unsolicitedResponse, 0x80, 0})
		o.Send(devicetest.MasterAddress, []byte{0xf2, unsolicitedResponse, 0, 0, 32, 1, shortList, 1, 4, online, 99, 0, 0, 0})
	})
	devicetest.Expect(t, site.Read(), 4.0)
	devicetest.Expect(t, site.Read(), 4.0) // The outstation has then had all that came before.
	var others []string
	o.Do(func() {
		for _, sent := range o.Traffic {
			if f := testtool.MustGet(link.Read(bytes.NewReader(sent.Bytes))); sent.ByMaster && (f.Data == nil || f.Data[2] != read) {
				others = append(others, fmt.Sprintf("%x %x", f.Control, f.Data[min(1, len(f.Data)):]))
			}
		}
	})
	if want := []string{"8b ", "c4 d100"}; !slices.Equal(others, want) {
		t.Errorf("it sent %q, want %q", others, want)
	}
}

// counting reads as the number of the test's turn.
func counting(turn *int) func(byte, int) (point, bool) {
	return func(_ byte, index int) (point, bool) {
		return point{Flags: devicetest.Online, Value: float64(*turn)}, index < 100
	}
}

// An analog with no type is asked for in two forms, and so most old replies do not fit it. One with a type has no such luck.
var typedOrNot = []string{"?type=int32&", ""}

// A new process begins with any number, so about one in 16 would repeat its forerunner's.
func TestNewProcessIsNeverGivenARepeatedReply(t *testing.T) {
	turn := 0
	o := devicetest.StartOutstation(t, counting(&turn))
	for _, options := range typedOrNot {
		for range 100 {
			o.Do(func() { turn++ })
			site := open(t, o, devicetest.Patience, "analog/1"+options)
			devicetest.Expect(t, site.Read(), float64(turn))
			site.Close()
		}
	}
}

func TestNoValueIsOldUnderLateRepliesRestartsAndASecondMaster(t *testing.T) {
	for run := range uint64(8) {
		seed, options := run%4, typedOrNot[run/4]
		t.Run(fmt.Sprint(seed, options), func(t *testing.T) {
			t.Parallel()
			turn, values, random := 0, 0, rand.New(rand.NewPCG(seed, 0))
			o := devicetest.StartOutstation(t, counting(&turn))
			points, _ := analogs(8, 1)
			for i := range points {
				points[i] += options
			}
			site := open(t, o, 20*time.Millisecond, points...)
			c := site.Readers[0].Line.Protocol.(*channel)
			for stallFor := 0; turn < 250; stallFor-- {
				o.Do(func() {
					turn++
					switch request := o.LastRequest(); random.IntN(16) {
					case 0:
						stallFor = []int{1, 1, 2, 15, 16}[random.IntN(5)]
					case 1:
						o.Restart()
					case 2: // Another master takes the connection, and asks what this one would ask next.
						if o.HangUp(); request != nil {
							request[0] = first | final | (request[0]+1)&sequence
							o.Overhear(request)
							turn++
						}
					case 3:
						o.FragmentSize = []int{30, 2044}[random.IntN(2)]
					case 4: // A copy of the last reply comes just before the next.
						if stallFor < -1 && request != nil {
							o.Send(devicetest.MasterAddress, []byte{request[0], response, 0, 0, 30, 1, shortRange, 0, 0, online, 0, 0, 0, 0})
							o.Stalled = true
						}
					case 5: // This reply is to another address, under each number.
						for number := range byte(16) {
							o.Send(devicetest.MasterAddress+1, []byte{first | final | number, response, 0, 0, 30, 1, shortRange, 0, 0, online, 0, 0, 0, 0})
						}
					}
					o.Stalled = o.Stalled || stallFor > 0
				})
				if stallFor <= 0 { // A stall ends while the next request waits.
					defer time.AfterFunc(3*time.Millisecond, func() { o.Do(func() { o.Stalled = false }) }).Stop()
				}
				c.guard = line.NewMasterGuard(o.Address, line.NewNetwork(c.network.Options, Speak)) // It would pause for seconds.
				for _, r := range site.Read() {
					if r.Err == nil && r.Value != float64(turn) {
						t.Fatalf("turn %d read the value of turn %v", turn, r.Value)
					} else if r.Err == nil {
						values++
					}
				}
			}
			if values == 0 {
				t.Error("nothing was read")
			}
		})
	}
}

func FuzzReplyIsParsedOrRefused(f *testing.F) {
	f.Add([]byte{30, 1, shortRange, 2, 2, online, 1, 0, 0, 0, 1, 2, longList, 1, 0, 9, 0, 0x81})
	f.Add([]byte{30, 5, longRange, 0, 0, 0xff, 0xff, online})
	f.Add([]byte{30, 2, shortRange, 3, 2})
	f.Fuzz(func(t *testing.T, objects []byte) {
		all := found{}
		if parseObjects(objects, all) != nil {
			return
		}
		mayLackFlags := map[source.Form]bool{}
		for bare, form := range withFlags {
			mayLackFlags[form] = bytes.Contains(objects, []byte{bare.Group, bare.Variation})
		}
		for at, raw := range all {
			givenBare := mayLackFlags[at.Form] && raw[0]&^binaryState == online && bytes.Contains(objects, raw[1:])
			if len(raw) != sizes[at.Form] || !bytes.Contains(objects, raw) && !givenBare {
				t.Errorf("%v is % x", at, raw)
			}
		}
	})
}
