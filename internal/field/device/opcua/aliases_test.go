package opcua

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

func byName(address string) string { return strings.Replace(address, "127.0.0.1", "localhost", 1) }

func TestNamespaceKeepsItsMeaningUnderAnotherNameOfItsServer(t *testing.T) {
	t.Parallel()
	server, dir := devicetest.OPCUA(t, false), t.TempDir()
	server.Do("set load Double 12.5 0")
	read := func(address string) []line.Reading {
		n := newNetwork(line.Options{Wait: devicetest.Patience, Dir: dir})
		return devicetest.Open(t, n, "opc.tcp://"+address+"?security=none&stamps=changes&node=ns=2;s=load").Read()
	}
	devicetest.Expect(t, read(server.Address), 12.5)
	devicetest.Expect(t, read(server.Address+"/"), 12.5)
	server.Do("rename-namespace urn:other")
	devicetest.Expect(t, read(byName(server.Address)), "was urn:bracket:test and is now urn:other")
	testtool.Must(t, os.RemoveAll(filepath.Join(dir, "namespaces")))
	devicetest.Expect(t, read(byName(server.Address)), 12.5)
}

func TestFrozenValueStaysUnknownUnderAnotherNameOfItsServer(t *testing.T) {
	for _, c := range []struct {
		identity       string
		restart, known bool
	}{{"plc", false, false}, {"plc", true, false}, {"another plc", true, true}} {
		s := newCachingServer(t.TempDir(), 1)
		s.request.recognise("plc")
		s.run(10, func() { s.put(61) }, func(line.Reading) {})
		s.run(5, func() {}, func(line.Reading) {})
		if c.restart {
			s.restartStation()
		}
		if c.known { // Another controller has a stamp of its own.
			s.stamp = s.stamp.Add(-time.Microsecond)
		}
		s.request = requestOn(s.request.network, "plc.yard?node=i=1")
		s.request.recognise(c.identity)
		s.run(3, func() {}, func(r line.Reading) {
			if (r.Err == nil) != c.known {
				t.Errorf("%+v: a value with an old stamp gave %+v", c, r)
			}
		})
		s.run(3, func() { s.put(61) }, func(r line.Reading) { testtool.Must(t, r.Err) })
	}
}

func TestFrozenValueIsKnownByItsStampAtANewNameAndAddress(t *testing.T) {
	for _, c := range []struct{ restart, sibling bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		s := newCachingServer(t.TempDir(), 1)
		s.request.recognise("at one address")
		s.run(10, func() { s.put(61) }, func(line.Reading) {})
		s.run(5, func() {}, func(line.Reading) {})
		if c.sibling { // It has the same names, and stamps only changes.
			s.stamp = s.stamp.Add(-tick)
		}
		for _, name := range []string{"plc.yard", "plc.yard", "plc.hall"} {
			if c.restart {
				s.restartStation()
			}
			s.request = requestOn(s.request.network, name+"?node=i=1")
			s.request.recognise(name)
			s.run(5, func() {}, func(r line.Reading) {
				if (r.Err == nil) != c.sibling {
					t.Fatalf("%+v: at %s, a value with an old stamp gave %+v", c, name, r)
				}
			})
		}
		s.run(3, func() { s.put(61) }, func(r line.Reading) { testtool.Must(t, r.Err) })
	}
}

func TestSlowPollerIsNotStoredAsFrozen(t *testing.T) {
	s := newCachingServer(t.TempDir(), 1)
	s.run(300, func() {
		if s.now%(10*time.Second) == 0 {
			s.put(61)
		}
	}, func(line.Reading) {})
	if l := s.request.lessons().all()["i=1"]; l.Run == 0 || l.FrozenAt != 0 {
		t.Errorf("its lesson is %+v", l)
	}
}

// It freezes only after its last read at the old address.
func TestKnownBugNewNameAndAddressThawAFrozenValue(t *testing.T) {
	s := newCachingServer(t.TempDir(), 1)
	s.request.recognise("at one address")
	s.run(10, func() { s.put(61) }, func(line.Reading) {})
	s.request = requestOn(s.request.network, "plc.yard?node=i=1")
	s.request.recognise("at another")
	s.run(5, func() {}, func(r line.Reading) {
		if r.Err != nil {
			t.Error("the frozen value is unknown, so the known issue can go")
		}
	})
}

func TestNamespaceKeepsItsMeaningForASensorWhoseServerIsReplaced(t *testing.T) {
	t.Parallel()
	old, replaced, dir := devicetest.OPCUA(t, false), devicetest.OPCUA(t, false), t.TempDir()
	old.Do("set load Double 12.5 0")
	replaced.Do("set load Double 99.5 0")
	replaced.Do("rename-namespace urn:another")
	read := func(id string, server *devicetest.Server) []line.Reading {
		s := devicetest.OpenNamed(t, newNetwork(line.Options{Dir: dir}), id, "opc.tcp://"+server.Address+"?security=none&stamps=changes&node=ns=2;s=load")
		defer s.Close()
		return s.Read()
	}
	devicetest.Expect(t, read("moved", old), 12.5)
	devicetest.Expect(t, read("new", replaced), 99.5)
	if r := read("moved", replaced)[0]; r.Err == nil || !strings.Contains(r.Err.Error(), "is now urn:another") {
		t.Errorf("it was read as %+v", r)
	}
	devicetest.Expect(t, read("moved", old), 12.5)
}
