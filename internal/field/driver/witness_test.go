package driver

import (
	"bytes"
	"context"
	"os"
	"reflect"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/fieldlink"
)

func TestWitnessOutlastsARestartUnlessItsFileIsDamaged(t *testing.T) {
	dir, w := t.TempDir(), &fieldlink.Witness{Generation: 1700, Serial: 3, Statement: []byte("a"), Signature: []byte("b"), Signer: []byte("c")}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	file := NewWitnessFile(dir, "north")
	file.Keep(w)
	file.Run(stopped)
	if got := NewWitnessFile(dir, "north").Load(); !reflect.DeepEqual(got, w) {
		t.Errorf("got %+v", got)
	}
	if got := NewWitnessFile(dir, "south").Load(); got.Generation != 0 {
		t.Errorf("another process got %+v", got)
	}
	damaged := bytes.Replace(testtool.MustGet(os.ReadFile(file.path)), []byte("1700"), []byte("9700"), 1)
	testtool.Must(t, os.WriteFile(file.path, damaged, 0o600))
	if got := file.Load(); got.Generation != 0 {
		t.Errorf("a damaged file gave %+v", got)
	}
}

func TestWitnessOutlastsChangesOfStations(t *testing.T) {
	dir := t.TempDir()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for generation, stations := range [][]string{{"north"}, {"bridge", "north"}, {"north"}, {"north", "yard"}, {"yard"}} {
		file := NewWitnessFile(dir, stations...)
		if got := file.Load(); got.Generation != uint64(generation) {
			t.Errorf("%v got %+v", stations, got)
		}
		if generation == 0 {
			file.stations = nil // as an earlier release saved it
		}
		file.Keep(&fieldlink.Witness{Generation: uint64(generation + 1)})
		file.Run(stopped)
	}
}
