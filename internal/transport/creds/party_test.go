package creds

import (
	"crypto/tls"
	"fmt"
	"runtime"
	"runtime/metrics"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestALinkKeepsLittleForEachStation(t *testing.T) {
	site, stations := newSite(t), make([]string, 8000)
	for i := range stations {
		stations[i] = fmt.Sprintf("station-%06d", i)
	}
	testtool.Must(t, site.Issue(Party{Name: "many", Stations: stations}))
	heap := func() (live, scanned int) {
		runtime.GC()
		runtime.GC()
		read := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
		metrics.Read(read)
		return int(read[0].Value.Uint64()) / len(stations), int(read[1].Value.Uint64()) / len(stations)
	}
	listening, dialing := open(t, site, "server-1").Listening(Stations), open(t, site, "many").Dialing()
	defer runtime.KeepAlive(dialing)
	kept := func(partyOf func(tls.ConnectionState) Party) int {
		wasLive, wasScanned := heap()
		conn := testtool.MustGet(connect(t, listening, dialing))
		party := partyOf(conn.ConnectionState())
		live, scanned := heap()
		if runtime.KeepAlive(conn); !party.SpeaksFor(stations[7]) || party.SpeaksFor("station-00000") {
			t.Error("the party has other stations than its certificate")
		}
		t.Logf("%d bytes for each station, of which %d are scanned", live-wasLive, scanned-wasScanned)
		return scanned - wasScanned
	}
	if taken, whole := kept(TakeParty), kept(PartyOf); taken > whole/4 {
		t.Errorf("%d of %d bytes are still scanned", taken, whole)
	}
}
