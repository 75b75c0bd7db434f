package launch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"halden.example/bracket/internal/lab/workload"
)

// prepareData writes the only file that servers read. It returns the file if an earlier run left a different one.
func (s *System) prepareData() (replaced []byte, err error) {
	if s.config.Data == "" {
		s.config.Data, err = os.MkdirTemp("", "bracket-")
		s.temporary = err == nil
	} else {
		err = os.MkdirAll(s.config.Data, 0o700)
	}
	var file bytes.Buffer
	if err := errors.Join(err, s.config.Inventory.Write(&file)); err != nil {
		return nil, err
	}
	if old, err := os.ReadFile(s.inventoryPath()); err == nil && !bytes.Equal(old, file.Bytes()) {
		replaced = file.Bytes()
	}
	return replaced, os.WriteFile(s.inventoryPath(), file.Bytes(), 0o600)
}

// replaceInventory names the version that it replaces, to say that edits made in an earlier run may be undone.
func (s *System) replaceInventory(ctx context.Context, file []byte) error {
	status, err := decodeStatus(s.client.Call(ctx, http.MethodGet, "/v1/status", nil))
	if err != nil {
		return err
	}
	_, err = s.client.Call(ctx, http.MethodPut, fmt.Sprint("/v1/inventory?if_version=", status.InventoryVersion), file)
	return err
}

func (s *System) inventoryPath() string { return s.path("served-%s", workload.SensorsFile) }

func (s *System) path(format string, args ...any) string {
	return filepath.Join(s.config.Data, fmt.Sprintf(format, args...))
}
