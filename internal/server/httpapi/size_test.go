package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/peer"
)

func TestBackupMayBeLargerThanAnInventoryFile(t *testing.T) {
	h, _ := newHandler(t, nil)
	for size, tooLarge := range map[int64]bool{admin.MaxInventoryBytes + 1: false, registry.MaxBackup + 1: true} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "http://localhost/v1/backup", http.NoBody), httptest.NewRecorder()
		request.ContentLength = size
		if h.ServeHTTP(response, request); strings.Contains(response.Body.String(), "body_too_large") != tooLarge {
			t.Errorf("%d bytes got %s", size, response.Body)
		}
	}
	if registry.MaxBackup < 7*admin.MaxInventoryBytes {
		t.Error("the backup of a file within its limit may be too large")
	}
	if registry.MaxBackup > min(cluster.MaxProposal, peer.MaxMessage) {
		t.Error("a backup may not reach the leader, or the log")
	}
}

func TestPatchMayBeAsLargeAsItsSiteCallsFor(t *testing.T) {
	h, _ := newHandler(t, nil)
	var export strings.Builder
	testtool.Must(t, sheet.Export(&export, h.Registry.State().Site, 0))
	limit := patchLimit(h.Registry.State().Site)
	if limit < 2*int64(export.Len()) || limit > 20<<20 {
		t.Errorf("a site of two sensors takes patches of %d bytes", limit)
	}
	for method, pastAPatch := range map[string]string{http.MethodPut: "bad_body", http.MethodPatch: "body_too_large"} {
		for _, c := range []struct {
			start string
			size  int64
			want  string
		}{
			{export.String(), -1, `"sensors"`},
			{export.String(), limit, "bad_body"}, // It is read, and ends early.
			{export.String(), admin.MaxInventoryBytes + 1, pastAPatch},
			{export.String(), maxExportBytes + 1, "body_too_large"},
			{"id,quantity,min,max\n", limit + 1, pastAPatch},
			{"id,quantity,min,max\n", admin.MaxInventoryBytes + 1, pastAPatch},
		} {
			request, response := httptest.NewRequestWithContext(t.Context(), method, "http://localhost/v1/inventory", strings.NewReader(c.start)), patientRecorder{httptest.NewRecorder()}
			request.ContentLength = c.size
			if h.ServeHTTP(response, request); !strings.Contains(response.Body.String(), c.want) {
				t.Errorf("%s of %d bytes got %s, want %s", method, c.size, response.Body, c.want)
			}
		}
	}
	if maxExportBytes <= registry.MaxRows {
		t.Error("an export may be too large to apply")
	}
}

func TestWholeFileIsRefusedUnreadIfTheMemoryCouldNotHoldIt(t *testing.T) {
	h, _ := newHandler(t, nil)
	h.Admin.Memory = 2 << 30
	for _, path := range []string{"inventory", "backup"} {
		for size, want := range map[int64]string{100 << 20: "bad_body", 200 << 20: "body_too_large"} {
			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "http://localhost/v1/"+path, strings.NewReader("id")), patientRecorder{httptest.NewRecorder()}
			request.ContentLength = size
			if h.ServeHTTP(response, request); !strings.Contains(response.Body.String(), want) {
				t.Errorf("%s of %d bytes got %s, want %s", path, size, response.Body, want)
			}
		}
	}
}
