package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

func TestCredentialsNameTheStationsThatAPatternMatches(t *testing.T) {
	sensors, site := filepath.Join(t.TempDir(), "sensors.csv"), filepath.Join(t.TempDir(), "site")
	testtool.Must(t, os.WriteFile(sensors, []byte("id,station,quantity,min,max\na,north-1,load,0,1\nb,south-1,load,0,1\n"), 0o600))
	if status := run([]string{"credentials", "init", site, "--field", "north=north-*,spare", "--inventory", sensors}); status != 0 {
		t.Fatalf("init ended with status %d", status)
	}
	if party := testtool.MustGet(creds.Open(t.Context(), filepath.Join(site, "north"))).Party(); !slices.Equal(party.Stations, []string{"north-1", "spare"}) {
		t.Errorf("they name %v", party.Stations)
	}
}

func TestMistakenCredentialsLeaveNoSite(t *testing.T) {
	site := filepath.Join(t.TempDir(), "site")
	for _, flags := range [][]string{{"--field", "east=east-*"}, {"--server", "one"}, {"--field", "a=x", "--field", "a=y"}} {
		if status := run(append([]string{"credentials", "init", site}, flags...)); status != 1 {
			t.Errorf("%v ended with status %d", flags, status)
		}
		if _, err := creds.OpenSite(site); err == nil {
			t.Fatalf("%v left a site behind", flags)
		}
	}
}
