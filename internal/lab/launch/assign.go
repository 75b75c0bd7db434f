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

// ReadySite returns once every server serves the whole inventory, divided, and each field host may speak for its stations.
func (h Hosts) ReadySite(ctx context.Context, servers client.Config, v *inventory.Inventory) error {
	administrator, err := client.New(servers)
	if err != nil {
		return err
	}
	defer administrator.Close()
	for _, host := range h.With(Server) {
		for err := serving(ctx, administrator, host, v); err != nil; err = serving(ctx, administrator, host, v) {
			if !clock.Sleep(ctx, 200*time.Millisecond) {
				return fmt.Errorf("the server %s is not ready: %w", host.Name, err)
			}
		}
	}
	for _, host := range h.With(Field) {
		own := admin.NewAssignment{Process: host.Name, Move: true}
		own.Stations = h.Stations(host, v)
		if err := assign(ctx, administrator, own); err != nil {
			return fmt.Errorf("assign the stations of %s: %w", host.Name, err)
		}
	}
	return nil
}

func serving(ctx context.Context, administrator *client.Client, server Host, v *inventory.Inventory) error {
	if _, err := administrator.CallServer(ctx, server.Number-1, http.MethodGet, "/readyz", nil); err != nil {
		return err
	}
	status, err := decodeStatus(administrator.CallServer(ctx, server.Number-1, http.MethodGet, "/v1/status", nil))
	switch {
	case err != nil:
		return err
	case status.Field == nil || status.Sensors != v.Len():
		return fmt.Errorf("it has %d of the %d sensors", status.Sensors, v.Len())
	case !whole(status.Field.Partitions):
		return errors.New("some partitions lack a replica")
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
