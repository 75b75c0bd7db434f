package breach

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"halden.example/bracket/internal/model/inventory"
)

// Each sensor's frames are a random run of values inside and outside its limits. Whatever is said of them may commit
// in any order and any number of times, and must never remove a reading that no value inside has followed.
func TestAmendmentsInAnyOrderKeepWhatHasNotEnded(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var said []Amendment
		var lasting []*Stretch
		for sensor := range 5 {
			key, run := Key{ID: fmt.Sprint(sensor)}, []*Stretch(nil)
			for frame := range uint64(8) {
				at, v := Place{Station: "s", Incarnation: frame / 3, Frame: frame % 3}, 100+float64(random.IntN(50))
				if random.IntN(3) == 0 {
					said, run = append(said, Amendment{Ends: []End{{key, at}}}), nil
					continue
				}
				run = append(run, &Stretch{v, v, at})
				said = append(said, Amendment{Breaches: []Breach{{Key: key, Stretch: run[len(run)-1]}}})
			}
			lasting = append(lasting, run...)
		}
		history, owed := []*Ledger{{}}, []Breach(nil)
		for range 100 {
			a := said[random.IntN(len(said))]
			if len(a.Breaches) > 0 && slices.Contains(lasting, a.Breaches[0].Stretch) {
				owed = append(owed, a.Breaches[0])
			}
			l, earlier := history[len(history)-1].Amended(&a), history[random.IntN(len(history))]
			for _, b := range owed {
				if kept := l.Find(b.Key).Stretch; !kept.Outlasts(b.Stretch) || kept.High < b.Stretch.High {
					t.Fatalf("seed %d: sensor %s has %+v after %+v", seed, b.ID, kept, b.Stretch)
				}
			}
			updated := earlier.Updated(l.Since(earlier))
			if updated.Closed = l.Closed; len(l.Breaches)+len(updated.Breaches) > 0 && !reflect.DeepEqual(updated, l) {
				t.Fatalf("seed %d: an update led to %+v, and not to %+v", seed, updated, l)
			}
			history = append(history, l)
		}
	}
}

func TestOnlyALaterValueUnderTheSameLimitsOrNewerEndsAStretch(t *testing.T) {
	s := &Stretch{At: Place{"north", 2, 7, 1, 9}}
	for at, ends := range map[Place]bool{
		{"north", 2, 7, 1, 10}: true, {"north", 2, 8, 1, 1}: true, {"south", 3, 1, 1, 1}: true,
		{"north", 2, 7, 1, 9}: false, {"north", 3, 7, 1, 8}: false, {"north", 1, 7, 1, 10}: false, {"south", 1, 9, 1, 1}: false, {}: false,
	} {
		if at.Ends(s) != ends {
			t.Errorf("%+v ends it: %t", at, !ends)
		}
	}
}

type rows map[string]*inventory.Sensor

func (r rows) Sensor(id string) *inventory.Sensor { return r[id] }

func breakRates(l *Ledger, site rows) *Ledger {
	var a Amendment
	for _, row := range site {
		a.Breaches = append(a.Breaches, Breach{Key: KeyOf(row), Rate: new(RateOf(row))})
	}
	return l.Amended(&a)
}

func TestAbsentServerDoesNotBringBackTheRateOfARetiredSensor(t *testing.T) {
	site := rows{"m": {ID: "m", MaxRate: 1}}
	away := breakRates(new(Ledger), site)
	addedAgain := away.Under(rows{}, 2).Under(rows{}, 3).Under(site, 4)
	if len(addedAgain.Breaches)+len(addedAgain.Lacking(away).Breaches) > 0 {
		t.Error("the breach outlasts the sensor's retirement")
	}
	if len(addedAgain.Lacking(breakRates(addedAgain, site)).Breaches) != 1 {
		t.Error("a later breach is taken for the one that was retired")
	}
}

func TestOnlyRetiredSensorsThatBrokeTheirRatesAreRemembered(t *testing.T) {
	if ended := (&Ledger{Closed: []Closed{{InsideAt: Place{Station: "s"}}}}); len(ended.Under(rows{}, 2).Closed) > 0 {
		t.Error("a sensor that never broke its rate is remembered")
	}
	site, l := manyRows(3), new(Ledger)
	for version := uint64(2); version < 20; version += 2 {
		l = breakRates(l, site).Under(rows{}, version).Under(site, version+1)
	}
	if len(l.Closed) != len(site) {
		t.Errorf("%d sensors have %d entries", len(site), len(l.Closed))
	}
}

func TestAbsentServerBringsBackNoRateHoweverManyAreRetired(t *testing.T) {
	site := manyRows(30_000)
	away := breakRates(new(Ledger), site)
	if back := away.Under(rows{}, 2).Under(site, 3).Lacking(away).Breaches; len(back) > 0 {
		t.Errorf("%d come back", len(back))
	}
}

func manyRows(count int) rows {
	all := rows{}
	for i := range count {
		all[fmt.Sprint(i)] = &inventory.Sensor{ID: fmt.Sprint(i), MaxRate: 1}
	}
	return all
}
