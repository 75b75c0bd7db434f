package live

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"halden.example/bracket/internal/lab/workload"
)

const longestCut = time.Hour

// Handler serves GET /field, the running totals, and with controls also POST /cut?station=NAME&for_ms=N.
// A cut of a station that another part hosts succeeds and does nothing, so it can be sent to every part.
func (p *Part) Handler(controls bool) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /field", p.serveTotals)
	if controls {
		mux.HandleFunc("POST /cut", p.serveCut)
	}
	return http.NewCrossOriginProtection().Handler(mux)
}

func (p *Part) serveTotals(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(p.read().Totals) // Only a reader that has left can make this fail.
}

func (p *Part) serveCut(w http.ResponseWriter, r *http.Request) {
	name := r.URL.Query().Get("station")
	if _, ok := p.inventory.Station(name); !ok {
		http.Error(w, fmt.Sprintf("no station is called %.100q", name), http.StatusNotFound)
		return
	}
	ms, err := strconv.ParseInt(r.URL.Query().Get("for_ms"), 10, 64)
	if err != nil || ms < 1 || ms > longestCut.Milliseconds() {
		http.Error(w, fmt.Sprintf("for_ms must be a whole number from 1 to %d", longestCut.Milliseconds()), http.StatusBadRequest)
		return
	}
	cut := workload.Fault{At: time.Duration(p.now()), For: time.Duration(ms) * time.Millisecond, Kind: workload.Cut, Stations: []string{name}}
	for _, process := range p.processes {
		process.inject(cut)
	}
	w.WriteHeader(http.StatusNoContent)
}
