package httpapi

import (
	"cmp"
	"context"
	"net/http"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/census"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

const statusOperation = "status"

// Status is the result of GET /v1/status.
type Status struct {
	// Server is the one that was asked. Ready, Phase, Sandbox and Field are its own, and the rest is the view of the registry's leader.
	Server  int    `json:"server"`
	Ready   bool   `json:"ready"`
	Phase   string `json:"phase"`
	Sandbox bool   `json:"sandbox"`
	// Cluster is the identity on its disk. Conflict says what to do if other servers' disks do not go with it.
	Cluster  string `json:"cluster,omitempty"`
	Conflict string `json:"conflict,omitempty"`

	// Leader is 0, and other servers show as unreachable, while no leader answers.
	Leader           int      `json:"leader"`
	Epoch            uint64   `json:"epoch"`
	Policy           string   `json:"policy"`
	InventoryVersion uint64   `json:"inventory_version"`
	Sensors          int      `json:"sensors"`
	OutOfService     int      `json:"out_of_service"`
	Servers          []Member `json:"servers"`
	Field            *Field   `json:"field,omitempty"`
	Healing          *Healing `json:"healing,omitempty"`
}

// Member is one server of the cluster.
type Member struct {
	Server  int    `json:"server"`
	Address string `json:"address"`
	// Role is leader, follower or learner.
	Role      string `json:"role"`
	Reachable bool   `json:"reachable"`
	// Lag is in log entries.
	Lag uint64 `json:"lag"`
	// Stations is how many talk through this server.
	Stations int `json:"stations"`
	// DiskFault is why its log cannot be written.
	DiskFault string `json:"disk_fault,omitempty"`
	// Centre is its --centre, if it has told the server that was asked.
	Centre string `json:"centre,omitempty"`
	// HTTP is the host and port at which it serves clients, if it has told that too.
	HTTP string `json:"http,omitempty"`
}

// Field is all stations and sensors, as any server that is ready sees them. Its totals start again when that server does.
type Field struct {
	Stations           int            `json:"stations"`
	StationsSynced     int            `json:"stations_synced"`
	Unreachable        int            `json:"unreachable"`
	UnreachableSensors []SilentSensor `json:"unreachable_sensors"`
	OutOfRange         int            `json:"out_of_range"`
	OutOfRangeSensors  []string       `json:"out_of_range_sensors"`
	BrokenRates        int            `json:"broken_rates"`
	BrokenRateSensors  []string       `json:"broken_rate_sensors"`
	Probes             uint64         `json:"probes"`
	Pushes             uint64         `json:"pushes"`
	Vouches            uint64         `json:"vouches"`
	SensorCost         float64        `json:"sensor_cost"`
	StationCost        float64        `json:"station_cost"`
	DeviceRequests     uint64         `json:"device_requests"`
	DeviceBytes        uint64         `json:"device_bytes"`
	StreamingCostPerS  float64        `json:"streaming_cost_per_s"`
	Bytes              uint64         `json:"bytes"`
	BytesPerS          float64        `json:"bytes_per_s"`
	StreamBytesPerS    float64        `json:"stream_bytes_per_s"`
	PendingQueries     int            `json:"pending_queries"`
	// Partitions is absent while the site is in one piece.
	Partitions []census.Partition `json:"partitions,omitempty"`
	// StationsAt is shown as Member.Stations.
	StationsAt map[int]int `json:"-"`
}

// SilentSensor is one unreachable sensor.
type SilentSensor struct {
	Sensor   string `json:"sensor"`
	Station  string `json:"station"`
	SilentMs int64  `json:"silent_ms"`
}

func (h *Handler) status(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	status := new(Status)
	if leader := h.Engine.Leader(); leader == 0 || h.Admin.Peers.Read(r.Context(), leader, &rpc.Call{Operation: statusOperation}, admin.ReadTimeout, status) != nil {
		status = h.ownStatus(0)
	}
	ctx, cancel := context.WithTimeout(r.Context(), admin.ReadTimeout)
	defer cancel()
	if status.Field, _ = h.Engine.Field(ctx); status.Field != nil {
		for i := range status.Servers {
			status.Servers[i].Stations = status.Field.StationsAt[status.Servers[i].Server]
		}
	}
	for i := 0; i < len(status.Servers) && h.Centre != nil; i++ {
		m := &status.Servers[i]
		m.Centre, m.HTTP = h.Centre(m.Server), h.HTTP(m.Server)
	}
	own := h.Cluster.Status()
	status.Cluster, status.Conflict = own.Cluster, cmp.Or(own.Conflict, status.Conflict)
	status.Server, status.Ready, status.Phase, status.Sandbox = h.Self, h.unready() == nil, own.Phase, h.Sandbox != nil
	writeJSON(w, status)
	return nil
}

func (h *Handler) leaderStatus(context.Context, *rpc.Call) (any, error) {
	if h.Engine.Leader() != h.Self {
		return nil, admin.ErrNoLeader
	}
	return h.ownStatus(h.Self), nil
}

func (h *Handler) ownStatus(leader int) *Status {
	view, state := h.Cluster.Status(), h.Registry.State()
	status := &Status{
		Conflict: view.Conflict, Epoch: view.Epoch, Policy: h.Policy, InventoryVersion: state.InventoryVersion,
		Sensors: state.Site.Size(), OutOfService: countOutOfService(state.Site),
		Servers: []Member{}, Leader: leader, Healing: h.healing(state),
	}
	for _, m := range view.Members {
		role := "follower"
		if m.Server == status.Leader {
			role = "leader"
		} else if !m.Voter {
			role = "learner"
		}
		status.Servers = append(status.Servers, Member{
			Server: m.Server, Address: m.Address, Role: role, Reachable: m.Reachable || m.Server == h.Self, Lag: m.Lag, DiskFault: m.DiskFault,
		})
	}
	return status
}

func countOutOfService(site *inventory.Site) (n int) {
	for range site.OutOfService() {
		n++
	}
	return n
}
