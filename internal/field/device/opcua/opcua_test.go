package opcua

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestOPCUAPlain(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	at := "opc.tcp://" + server.Address + "?security=none&stamps=changes&node=ns=2;"
	read := func(t *testing.T, sources ...string) []line.Reading {
		return openPatient(t, sources...).Read()
	}

	t.Run("only numbers and booleans are values", func(t *testing.T) {
		server.Do("set a Float 95.1 0")
		server.Do("set e Boolean true 0")
		server.Do("set b Int16 -4 0")
		server.Do(`set c String "7" 0`)
		server.Do("set d Double [1.0,2.0] 0")
		devicetest.Expect(t, read(t, at+"s=a", at+"s=e", at+"s=b&scale=10&offset=1", at+"s=c", at+"s=d", at+"s=absent", at+"i=9999999999"),
			95.1, 1.0, -39.0, "not a number", "not a number", "BadNodeIDUnknown", "9999999999")
	})
	t.Run("a steady value whose quality turns bad", func(t *testing.T) {
		const atHighLimit = 0x600
		for status, want := range map[ua.StatusCode]any{
			ua.StatusOK: 90.0, ua.StatusGoodEntryReplaced: 90.0, atHighLimit: "limit", ua.StatusGoodClamped: "limit",
			ua.StatusGoodClamped | 0x400: "limit", ua.StatusGoodLocalOverride: "LocalOverride", ua.StatusGoodNoData: "NoData", ua.StatusGoodEdited: "Edited",
			ua.StatusUncertainLastUsableValue: "quality", ua.StatusBadSensorFailure: "quality",
		} {
			server.Do("set steady Double 90.0 %d", uint32(status))
			devicetest.Expect(t, read(t, at+"s=steady"), want)
		}
	})
	t.Run("more nodes than fit a request", func(t *testing.T) {
		var sources []string
		var want []any
		for i := range 201 {
			server.Do("set n%d UInt32 %d 0", i, i)
			sources, want = append(sources, fmt.Sprintf("%ss=n%d", at, i)), append(want, float64(i))
		}
		devicetest.Expect(t, read(t, sources...), want...)
		server.Do("max-nodes 30 hidden")
		devicetest.Expect(t, read(t, sources...), want...)

		server.Do("max-nodes 40 published")
		n := newNetwork(line.Options{Dir: t.TempDir(), Wait: devicetest.Patience})
		devicetest.Expect(t, devicetest.Open(t, n, sources[:100]...).Read(), want[:100]...)
		if got := n.Traffic(); got.Requests != 2+3 || got.Bytes < 100*30 {
			t.Errorf("two properties and 100 nodes, 40 at a time, took %+v", got)
		}
	})
	t.Run("a late reply does not serve the next read", func(t *testing.T) {
		link := devicetest.NewSlowLink(t, server.Address)
		late := openHasty(t, "opc.tcp://"+link.Address+"?security=none&stamps=changes&node=ns=2;s=late")
		devicetest.TestLateReply(t, link, late, func(value int) { server.Do("set late Int32 %d 0", value) })
	})
	t.Run("a passing refusal", func(t *testing.T) {
		server.Do("set busy Double 3.0 0")
		server.Do("refuse-every-other-read")
		devicetest.Expect(t, read(t, at+"s=busy"), 3.0)
	})
	t.Run("the default never falls back on plain", func(t *testing.T) {
		devicetest.Expect(t, read(t, "opc.tcp://"+server.Address+"?node=ns=2;s=a"), "no strong encryption")
	})
}

func TestOPCUANamespaceThatChangesItsMeaningIsNotRead(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	server.Do("set load Double 12.5 0")
	at := "opc.tcp://" + server.Address + "?security=none&stamps=changes&node="
	dir := t.TempDir()
	start := func() *devicetest.Site {
		return devicetest.Open(t, newNetwork(line.Options{Wait: devicetest.Patience, Dir: dir}), at+"ns=2;s=load", at+"nsu=urn:bracket:test;s=load", at+"nsu=urn:other;s=load")
	}
	devicetest.Expect(t, start().Read(), 12.5, 12.5, "urn:other not found")
	server.Do("rename-namespace urn:other")
	devicetest.Expect(t, start().Read(), "was urn:bracket:test and is now urn:other", "urn:bracket:test not found", 12.5)
	testtool.Must(t, os.RemoveAll(dir))
	devicetest.Expect(t, start().Read(), 12.5, "not found", 12.5)
	dir = os.DevNull
	devicetest.Expect(t, start().Read(), "cannot remember", "not found", 12.5)
}

func TestOPCUANamespacesAreFollowedWithinASession(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	server.Do("set load Double 12.5 0")
	at := "opc.tcp://" + server.Address + "?security=none&stamps=changes&node="
	all := openPatient(t, at+"ns=2;s=load", at+"nsu=urn:bracket:test;s=load", at+"nsu=urn:other;s=load")
	alone := openPatient(t, at+"nsu=urn:other;s=load")
	devicetest.Expect(t, all.Read(), 12.5, 12.5, "not found")
	devicetest.Expect(t, alone.Read(), "not found")
	server.Do("rename-namespace urn:other")
	devicetest.Expect(t, all.Read(), "is now urn:other", "not found", 12.5)
	devicetest.Expect(t, alone.Read(), 12.5)
}

func TestOPCUANodesThatSpoilAReadAreReadApart(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	var sources []string
	for i := range 8 {
		server.Do("set n%d Double 7.0 0", i)
		sources = append(sources, fmt.Sprintf("opc.tcp://%s?security=none&stamps=changes&node=ns=2;s=n%d", server.Address, i))
	}
	t.Run("one that cannot be decoded", func(t *testing.T) {
		server.Do("spoil n1 undecodable")
		s := openPatient(t, sources...)
		for range 2 {
			devicetest.Expect(t, s.Read(), 7.0, "EncodingLimits", 7.0, 7.0, 7.0, 7.0, 7.0, 7.0)
		}
	})
	t.Run("one that faults the read", func(t *testing.T) {
		server.Do("spoil n1 faulty")
		s := openPatient(t, sources...)
		for range 2 {
			devicetest.Expect(t, s.Read(), 7.0, "NoCommunication", 7.0, 7.0, 7.0, 7.0, 7.0, 7.0)
		}
	})
	t.Run("many that fault the read", func(t *testing.T) {
		server.Do("spoil n1 faulty")
		s := openPatient(t, slices.Repeat(sources[1:2], 100)...)
		// A failed try is two reads and one of the namespaces, and a session begins with two.
		if s.Read(); s.Readers[0].Network.Traffic().Requests > 2+3*(1+8) {
			t.Errorf("one turn on the line took %+v", s.Readers[0].Network.Traffic())
		}
	})
	t.Run("one that comes late with an old value", func(t *testing.T) {
		server.Do("set stale Double 7.0 0 3600")
		server.Do("spoil stale slow")
		s := openPatient(t, sources[0], "opc.tcp://"+server.Address+"?security=none&node=ns=2;s=stale")
		testtool.Within(t, 3*time.Minute, "it rests", func() bool {
			devicetest.Expect(t, s.Read(), 7.0, "older than its period")
			return s.Readers[0].Line.Protocol.(*opcuaServer).rests()
		})
	})
	t.Run("many that hold the read up", func(t *testing.T) {
		server.Do("spoil dead silent")
		all := slices.Repeat(sources, 12)
		for i := 24; i < 72; i++ {
			all[i] = fmt.Sprint(strings.Replace(sources[0], "s=n0", "s=dead", 1), i)
		}
		s := openHasty(t, all...)
		server := s.Readers[0].Line.Protocol.(*opcuaServer)
		// Going through all of the dead would take 48 reads.
		for reads := 0; ; reads++ {
			got := s.Read()
			if server.rests() && !slices.ContainsFunc(slices.Concat(got[:24], got[72:]), func(r line.Reading) bool { return r.Err != nil }) {
				break
			}
			if server.endRests(); reads == 30 {
				t.Fatal("the others are not read while they rest")
			}
		}
	})
	t.Run("one that holds the read up", func(t *testing.T) {
		server.Do("spoil n1 silent")
		s := openHasty(t, sources...)
		testtool.Within(t, 3*time.Minute, "the others are read", func() bool {
			return !slices.ContainsFunc(slices.Delete(slices.Clone(s.Read()), 1, 2), func(r line.Reading) bool { return r.Err != nil })
		})
		server.Do("spoil none silent")
		s.Readers[0].Line.Protocol.(*opcuaServer).endRests()
		testtool.Within(t, 3*time.Minute, "it is read again", func() bool { return s.Read()[1].Err == nil })
	})
}

func TestOPCUARepairedControllerDoesNotWaitForEachNodeOfADeadOne(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	names := []string{"fine"}
	for i := range 48 {
		// Their nodes are listed in turn.
		names = append(names, fmt.Sprint([]string{"plcA", "plcA", "plcA", "plcB", "plcA", "plcA"}[i%6], i))
	}
	var sources []string
	for _, name := range names {
		server.Do("set %s Double 7.0 0", name)
		sources = append(sources, "opc.tcp://"+server.Address+"?security=none&stamps=changes&node=ns=2;s="+name)
	}
	server.Do("spoil plc faulty")
	s := openPatient(t, sources...)
	o := s.Readers[0].Line.Protocol.(*opcuaServer)
	for range 100 {
		s.Read()
		o.endRests()
	}
	server.Do("spoil plcA faulty")
	for rests := 0; ; rests++ {
		if got := slices.DeleteFunc(s.Read(), func(r line.Reading) bool { return r.Err != nil }); len(got) == 1+8 {
			return
		} else if o.endRests(); rests == 4 {
			t.Fatalf("after four rests, %d of its 8 nodes are read", len(got)-1)
		}
	}
}

func (s *opcuaServer) rests() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.requests.ByID)), func(p *line.Part) bool { return p.Resting() != nil })
}

func (s *opcuaServer) endRests() {
	for _, p := range s.requests.ByID {
		p.RestUntil = time.Time{}
	}
}

func TestOPCUAReadsGrowAgainAfterAPassingLimit(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	var sources []string
	for i := range 20 {
		sources = append(sources, fmt.Sprintf("opc.tcp://%s?security=none&node=i=%d", server.Address, 90000+i))
	}
	s := openPatient(t, sources...)
	server.Do("max-nodes 1 hidden")
	devicetest.Expect(t, s.Read()[19:], "BadNodeIDUnknown")
	server.Do("max-nodes 1000 hidden")
	o := s.Readers[0].Line.Protocol.(*opcuaServer)
	o.tooMany.Last = o.tooMany.Last.Add(-line.LongestRefusal)
	before := o.network.Traffic().Requests
	if s.Read(); o.network.Traffic().Requests != before+1 {
		t.Errorf("20 nodes took %d reads", o.network.Traffic().Requests-before)
	}
}

func TestOPCUAStampThatStoppedInTheFutureNeverComesTrue(t *testing.T) {
	q := requestOn(newNetwork(line.Options{}), "plc?node=i=1")
	stamp := time.Date(2020, 1, 1, 1, 0, 0, 0, time.UTC)
	at := func(stamp, now time.Time) line.Reading {
		return q.readingOf(0, "i=1", &ua.DataValue{Value: ua.MustVariant(5.0), SourceTimestamp: stamp}, serverClock{repliedAt: now})
	}
	later := stamp.Add(time.Minute)
	devicetest.Expect(t, []line.Reading{at(stamp, time.Time{}), at(stamp, stamp.Add(-time.Hour)), at(stamp, stamp), at(later, later)}, "does not give its time", "ahead", "older", 5.0)
}

func TestOPCUAEncrypted(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, true)
	server.Do("set load Double 12.5 0")
	dir := filepath.Join(t.TempDir(), "opcua")
	read := func(options string) []line.Reading {
		s := devicetest.Open(t, newNetwork(line.Options{Wait: devicetest.Patience, Dir: dir}), "opc.tcp://"+server.Address+"?stamps=changes&node=ns=2;s=load"+options)
		defer s.Close()
		return s.Read()
	}
	pinned := "&fingerprint=" + server.Fingerprint
	devicetest.Expect(t, read(""), "fingerprint="+server.Fingerprint)
	devicetest.Expect(t, read("&fingerprint="+strings.Repeat("0", 64)), "not trusted")
	devicetest.Expect(t, read("&security=none"), "does not offer")
	devicetest.Expect(t, read(pinned), 12.5)

	devicetest.Expect(t, read(pinned+"&user=reader"), "reader.password")
	for password, want := range map[string]any{"sesame\n": 12.5, "wrong": "BadUserAccessDenied"} {
		testtool.Must(t, os.WriteFile(filepath.Join(dir, "reader.password"), []byte(password), 0o600))
		devicetest.Expect(t, read(pinned+"&user=reader"), want)
	}
	if counts := server.Do("sessions"); counts != "3 created, 3 closed" {
		t.Errorf("after two logins and a refused one: %s", counts)
	}
	server.Do("send-chain")
	devicetest.Expect(t, read(pinned), 12.5)
}

func TestOPCUAOldValueIsUnknownUnlessTheServerStampsOnlyChanges(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	server.Do("set fresh Double 1.0 0")
	server.Do("set ahead Double 3.0 0 -3600")
	server.Do("set old Double 2.0 0 3600")
	at := "opc.tcp://" + server.Address + "?security=none&node=ns=2;s="
	s := devicetest.OpenLike(t, newNetwork(line.Options{Dir: t.TempDir(), Wait: devicetest.Patience}), wire.Spec{Period: 10 * time.Minute},
		at+"fresh", at+"old", at+"old&stamps=changes", at+"ahead", at+"ahead&stamps=changes")
	devicetest.Expect(t, s.Read(), 1.0, "timestamps", 2.0, "ahead of the server's clock", 3.0)
	server.Do("undated-replies")
	devicetest.Expect(t, s.Read(), 1.0, "timestamps", 2.0, "ahead of the server's clock", 3.0)
}

func TestOPCUAAgeIsJudgedOnTheServersOwnClock(t *testing.T) {
	node := testtool.MustGet(source.Parse("opc.tcp://plc?node=i=1")).(source.Node)
	now := time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC)
	recent, old := now.Add(-300*time.Millisecond), now.Add(-time.Minute)
	var got []line.Reading
	for _, stamps := range [][2]time.Time{{recent, old}, {old, recent}, {{}, old}, {}} {
		data := &ua.DataValue{Value: ua.MustVariant(5.0), ServerTimestamp: stamps[0], SourceTimestamp: stamps[1]}
		got = append(got, new(history).judge(data, node, serverClock{repliedAt: now}, time.Second))
	}
	got = append(got, new(history).judge(&ua.DataValue{}, node, serverClock{repliedAt: now}, time.Second))
	devicetest.Expect(t, got, 5.0, "timestamps", "timestamps", 5.0, "not a number")
	if got[0].Age != 300*time.Millisecond {
		t.Errorf("a value stamped 300 ms before its reply has the age %v", got[0].Age)
	}
}

func TestOPCUAPassingFaultOnASlowServerSetsNoNodeApart(t *testing.T) {
	q := &opcuaRequest{opcuaServer: newOPCUA(newNetwork(line.Options{}), source.Endpoint{}), period: time.Second, unknownFor: make([]int, 1)}
	for i, cause := range []error{ErrStale, nil, errQuality, ErrStale, nil, ErrStale, ErrStale, ErrStale} {
		if apart := q.sortOut([]int{0}, []line.Reading{{Err: cause}}, time.Now().Add(-time.Second)); apart != (i == 7) {
			t.Errorf("after reply %d, apart is %v", i, apart)
		}
	}
}

func TestOPCUAServerThatIsSlowerAfterAStallIsRead(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	server.Do("set n Double 7.0 0")
	node := "opc.tcp://" + server.Address + "?security=none&stamps=changes&node=ns=2;s=n"
	s := openPatient(t, node, node, node, node)
	devicetest.Expect(t, s.Read(), 7.0, 7.0, 7.0, 7.0)
	// One failure leaves halves to try, and no healthy node to measure them by.
	server.Do("spoil n undecodable-then-slow")
	devicetest.Expect(t, s.Read(), 7.0, 7.0, 7.0, 7.0)
}
