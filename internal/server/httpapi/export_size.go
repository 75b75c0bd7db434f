package httpapi

import (
	"bufio"
	"io"
	"net/http"
	"time"

	"halden.example/bracket/internal/inventory/sheet"
	"halden.example/bracket/internal/server/registry"
)

// maxExportBytes holds any export, since the registry takes no inventory that could have a larger one.
const maxExportBytes = registry.MaxBackup

// inventoryLimit returns the limit for a body that is a patch. It looks at the start of one that may need an export's.
func inventoryLimit(w http.ResponseWriter, r *http.Request) int64 {
	patience := 2 * time.Second // Unless it shows a stamp, the body is refused, and that should be quick.
	switch {
	case r.ContentLength < 0:
		patience = bodyPatience(maxInventoryBytes)
	case r.ContentLength <= maxInventoryBytes:
		return maxInventoryBytes
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(patience)) // It fails only on a closed connection.
	body := bufio.NewReaderSize(r.Body, maxBodyBytes)
	start, _ := body.Peek(maxBodyBytes) // Reading the body meets any error again.
	r.Body = struct {
		io.Reader
		io.Closer
	}{body, r.Body}
	if sheet.IsExport(start) {
		return maxExportBytes
	}
	return maxInventoryBytes
}
