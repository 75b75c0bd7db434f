package engine

import (
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/query"
)

func TestAMarkKeepsTheOtherSensorsEvidence(t *testing.T) {
	const text = "count(temperature > 170)"
	s := newSite(t, 10)
	for range 2 * hotQueries {
		s.answer(text, 1)
	}
	marked, err := s.store.Inventory.WithOutOfService("t0000005", "repair")
	if err != nil {
		t.Fatal(err)
	}
	if !s.Remark(NewGrid(query.NewCatalog(marked))) {
		t.Fatal("a mark was taken for a new inventory")
	}
	if r := s.answer(text, 1); r.Status != api.Answer || r.Low != 0 || r.High != 1 || r.Unreachable != 1 {
		t.Fatalf("%+v", r)
	}

	sensors := append([]inventory.Sensor(nil), marked.Sensors...)
	sensors[7].Limits.Hi++
	edited, err := inventory.New(sensors, nil)
	if err != nil {
		t.Fatal(err)
	}
	if s.Remark(NewGrid(query.NewCatalog(edited))) {
		t.Fatal("evidence outlived a change of limits")
	}
}
