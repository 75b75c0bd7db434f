package workload

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestBuiltinGridHasTheAdvertisedSizes(t *testing.T) {
	v := testtool.MustGet(Builtin(1, Options{})).Inventory
	count := map[string]int{}
	for i, s := range v.List() {
		count[s.Quantity]++
		count["feeder "+v.Label(int32(i), "feeder")]++
		count["line "+v.Label(int32(i), "line")]++
	}
	if v.Len() != 100_000 || count["temperature"] != 48_000 || count["feeder 17"] != 300 || count["line 3"] != 300 {
		t.Errorf("%d sensors, %d transformers, %d on feeder 17, %d on line 3",
			v.Len(), count["temperature"], count["feeder 17"], count["line 3"])
	}
}

func TestGeneratedValuesKeepMovingWithinLimitsAndRates(t *testing.T) {
	const year = 365 * 24 * 3600
	for _, name := range Names() {
		w := testtool.MustGet(Generate(name, 2, Options{Scale: 0.005}))
		for i, series := range testtool.MustGet(w.Truth(nil)) {
			sensor := w.Inventory.List()[i]
			moved := false
			for k := int64(year); k < year+2000; k++ {
				a, b := series.At(k), series.At(k+1)
				if !math.IsNaN(a) && !sensor.Limits.Contains(a) || math.Abs(b-a) > sensor.MaxRate*sensor.Period.Seconds() {
					t.Fatalf("%s: %s goes from %g to %g at sample %d", name, sensor.ID, a, b, k)
				}
				moved = moved || a != b
			}
			if !moved {
				t.Fatalf("%s: %s stands still after a year", name, sensor.ID)
			}
		}
	}
}

func TestWrittenWorkloadReadsBack(t *testing.T) {
	options := Options{Scale: 0.03, Duration: 200 * time.Second, QPS: 100}
	dir := t.TempDir()
	testtool.Must(t, testtool.MustGet(Generate("soak", 3, options)).Write(dir))
	made, read := testtool.MustGet(Generate("soak", 3, options)), testtool.MustGet(Open(dir))
	if !reflect.DeepEqual(testtool.MustGet(made.Queries()), testtool.MustGet(read.Queries())) {
		t.Error("the queries differ")
	}
	if faults := testtool.MustGet(read.Faults()); len(faults) == 0 || !reflect.DeepEqual(testtool.MustGet(made.Faults()), faults) {
		t.Error("the faults differ")
	}
	even := func(station int) bool { return station%2 == 0 }
	want, got, kept := testtool.MustGet(made.Truth(nil)), testtool.MustGet(read.Truth(even)), keptSensors(read.Inventory, even)
	for i := range want {
		if !kept[i] && got[i].Values != nil {
			t.Fatalf("sensor %d was loaded though its station was not kept", i)
		}
		for k := int64(-1); k <= 200 && kept[i]; k++ {
			if want[i].At(k) != got[i].At(k) || want[i].Phase != got[i].Phase {
				t.Fatalf("sensor %d differs at sample %d", i, k)
			}
		}
	}
}

func TestBrokenFilesNameTheCause(t *testing.T) {
	for _, c := range []struct{ file, content, want string }{
		{valuesFile, "a,0,1\n\nb,0,x\n", `line 3: "x" is not a number`},
		{valuesFile, "a,0,1\n", `"b" has no row`},
		{valuesFile, "a,0,1\na,0,1\n", `"a" has two rows`},
		{valuesFile, "a,0,1\n\"b\",5,1\n", "differ in phase"},
		{valuesFile, "c,0,1\n", `"c" is not in the inventory`},
		{valuesFile, "a,0\n", "at least one value"},
		{queriesFile, `{"at_ms":1}`, `line 1: a query needs "query"`},
		{faultsFile, `{"kind":"flood"}`, `unknown kind of fault "flood"`},
		{faultsFile, `{"kind":"kill"}`, `needs "server"`},
		{faultsFile, `{"kind":"cut","stations":["t"]}`, `station "t" is not in the inventory`},
		{faultsFile, `{"kind":"clock","stations":["s"],"drift_ppm":501}`, "at most 500"},
	} {
		dir := t.TempDir()
		files := map[string]string{SensorsFile: "id,station,quantity,min,max\na,s,q,0,9\nb,s,q,0,9\n", valuesFile: "a,0,1\nb,0,2", queriesFile: ""}
		files[c.file] = c.content
		for name, content := range files {
			testtool.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
		}
		// Writing loads every part.
		if err := testtool.MustGet(Open(dir)).Write(t.TempDir()); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s holding %q gave %v, want %q", c.file, c.content, err, c.want)
		}
	}
}

func TestGeneratedQueriesAreAllValid(t *testing.T) {
	for _, name := range Names() {
		for _, scale := range []float64{0.001, 0.1} {
			w := testtool.MustGet(Generate(name, 4, Options{Scale: scale, Duration: time.Second}))
			catalog := query.NewCatalog(w.Inventory)
			for _, q := range testtool.MustGet(w.Queries()) {
				if _, err := catalog.Check(&q.Request); err != nil {
					t.Fatalf("%s at scale %g: %s: %v", name, scale, q.Query, err)
				}
			}
		}
	}
}
