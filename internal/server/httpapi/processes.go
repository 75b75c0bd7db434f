package httpapi

import (
	"net/http"

	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
)

// ProcessList is the result of GET /v1/processes.
type ProcessList struct {
	Processes []registry.Process `json:"processes"`
}

func (h *Handler) routeProcesses() {
	h.route("GET /v1/processes", registry.Admin, h.bulky(vast, func(w http.ResponseWriter, _ *http.Request, _ *registry.Token) error {
		writeJSON(w, ProcessList{append([]registry.Process{}, h.Registry.State().Processes.All()...)})
		return nil
	}))
	h.routeToLeader(admin.AssignStations, registry.Admin, bySite)
	h.routeToLeader(admin.UnassignStations, registry.Admin, bySite)
}
