package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/server/admin"
)

// AssignStations lets each field host speak for its own. It waits for the servers, until ctx ends.
func (h Hosts) AssignStations(ctx context.Context, servers client.Config, v *inventory.Inventory) error {
	administrator, err := client.New(servers)
	if err != nil {
		return err
	}
	defer administrator.Close()
	for _, host := range h {
		if host.Role != Field {
			continue
		}
		own := admin.NewAssignment{Process: host.Name, Move: true}
		for i := host.Number - 1; i < len(v.Stations); i += h.Count(Field) {
			own.Stations = append(own.Stations, v.Stations[i].Name)
		}
		if err := assign(ctx, administrator, own); err != nil {
			return fmt.Errorf("assign the stations of %s: %w", host.Name, err)
		}
	}
	return nil
}

func assign(ctx context.Context, administrator *client.Client, wanted admin.NewAssignment) error {
	body, err := json.Marshal(wanted)
	for again := err == nil; again; again = clock.Sleep(ctx, 100*time.Millisecond) {
		_, err = administrator.Call(ctx, http.MethodPost, "/v1/processes/assign", body)
		if refusal, refused := errors.AsType[*api.Error](err); err == nil || refused && refusal.Code == "old_level" {
			break
		}
	}
	return err
}
