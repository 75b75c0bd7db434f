package site

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

const yardInventory = `id,station,quantity,min,max
a,north-1,load,0,1
b,north-2,load,0,1
c,south-1,load,0,1
`

func writeYardInventory(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "sensors.csv")
	testtool.Must(t, os.WriteFile(path, []byte(yardInventory), 0o600))
	return path
}

func TestStationHostsOnlyWhatItsCredentialsName(t *testing.T) {
	site := filepath.Join(t.TempDir(), "site")
	create := credentialsInit{siteArgument{site}, partyFlags{Field: []string{"north=north-*,spare"}, Inventory: writeYardInventory(t)}}
	testtool.Must(t, create.Run())
	station := stationCommand{UplinkFlags: cli.UplinkFlags{Credentials: filepath.Join(site, "north")}}
	if _, list, err := station.openCredentials(t.Context()); err != nil || !slices.Equal(list.current(), []string{"north-1", "north-2", "spare"}) {
		t.Errorf("it hosts %+v, %v", list, err)
	}
	station.Station = []string{"south-1"}
	if _, _, err := station.openCredentials(t.Context()); err == nil || !strings.Contains(err.Error(), "south-1") {
		t.Errorf("another's station gave %v", err)
	}
}

func TestStationGivesUpWhatANewCertificateDrops(t *testing.T) {
	site := testtool.MustGet(creds.Create(filepath.Join(t.TempDir(), "site"), creds.Party{Name: "north", Stations: []string{"a", "b"}}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	identity := testtool.MustGet(creds.Open(ctx, site.Folder("north")))
	var hosted []string
	next := [][]string{{"b", "c"}, {"a", "b"}}
	err := newStationList(identity, []string{"a", "b"}, t.TempDir()).host(ctx, func(ctx context.Context, stations []string) error {
		if hosted = append(hosted, strings.Join(stations, "")); len(hosted) > len(next) {
			cancel()
		} else {
			testtool.Must(t, site.Reissue(creds.Party{Name: "north", Stations: next[len(hosted)-1]}))
		}
		<-ctx.Done()
		return nil
	})
	if !slices.Equal(hosted, []string{"ab", "b", "ab"}) || err != nil {
		t.Errorf("it hosted %q, and ended with %v", hosted, err)
	}
}

func TestStationRefusesPlainLinksOffLoopback(t *testing.T) {
	station := stationCommand{UplinkFlags: cli.UplinkFlags{Server: []string{"127.0.0.1:7420", "two.example:7420"}}}
	if _, _, err := station.openCredentials(t.Context()); err == nil || !strings.Contains(err.Error(), "needs --credentials") {
		t.Errorf("got %v", err)
	}
}

func TestCheckFailsUnlessEverySensorGivesAValue(t *testing.T) {
	check := checkCommand{File: writeYardInventory(t), deviceFlags: deviceFlags{Wait: time.Minute}}
	for want, stations := range map[string][]string{"3 of 3": nil, "1 of 1": {"south-1"}, "no station": {"west"}} {
		check.Station = stations
		if err := check.Run(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("stations %v gave %v, want %q", stations, err, want)
		}
	}
}
