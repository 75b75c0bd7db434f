package launch

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"halden.example/bracket/internal/lab/sim"
)

// totalsClient keeps no connections, since there may be thousands of parts, and uses no proxy.
var totalsClient = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// ReadTotals asks one process of a simulated field, at HOST:PORT, what it has cost so far.
func ReadTotals(ctx context.Context, address string) (*sim.Totals, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/field", nil)
	if err != nil {
		return nil, err
	}
	response, err := totalsClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	totals := new(sim.Totals)
	return totals, json.NewDecoder(response.Body).Decode(totals)
}
