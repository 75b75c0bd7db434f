package httpapi

import (
	"net/http"

	"halden.example/bracket/internal/model/custody"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
)

// ProcessList is the result of GET /v1/processes.
type ProcessList struct {
	Processes []registry.Process `json:"processes"`
	// Waiting has the stations whose devices are not read yet.
	Waiting []custody.Wait `json:"waiting,omitempty"`
}

func (h *Handler) routeProcesses() {
	h.route("GET /v1/processes", registry.Admin, h.bulky(vast, func(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
		if err := h.catchUp(r); err != nil {
			return err
		}
		writeJSON(w, ProcessList{append([]registry.Process{}, h.Registry.State().Processes.All()...), h.Admin.Peers.Waiting()})
		return nil
	}))
	h.routeToLeader(admin.AssignStations, registry.Admin, bySite)
	h.routeToLeader(admin.UnassignStations, registry.Admin, bySite)
	h.routeToLeader(admin.ProcessStopped, registry.Admin, maxBodyBytes)
}
