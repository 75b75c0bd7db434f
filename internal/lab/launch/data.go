package launch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/admin"
)

// outdatedMarker lasts from before the served file changes until the servers have it, so that a run which stops between is made up for.
const outdatedMarker = "inventory-outdated"

// prepareData writes the only file that servers read. It returns the file if they may have an earlier run's instead.
func (s *System) prepareData() (replaced []byte, err error) {
	if s.config.Data == "" {
		s.config.Data, err = os.MkdirTemp("", "bracket-")
		s.temporary = err == nil
	} else {
		err = os.MkdirAll(s.config.Data, 0o700)
	}
	var file bytes.Buffer
	if err := errors.Join(err, sheet.Write(&file, s.config.Inventory)); err != nil {
		return nil, err
	}
	if old, err := os.ReadFile(s.inventoryPath()); err == nil && !bytes.Equal(old, file.Bytes()) {
		if err := os.WriteFile(s.path(outdatedMarker), nil, 0o600); err != nil {
			return nil, err
		}
	}
	if _, err := os.Stat(s.path(outdatedMarker)); err == nil {
		replaced = file.Bytes()
	}
	return replaced, os.WriteFile(s.inventoryPath(), file.Bytes(), 0o600)
}

// replaceInventory names the version that it replaces and the sensors that it retires, to say that nothing of an earlier run need be kept.
func (s *System) replaceInventory(ctx context.Context, file []byte) error {
	status, err := decodeStatus(s.client.Call(ctx, http.MethodGet, "/v1/status", nil))
	if err != nil {
		return err
	}
	path := fmt.Sprint("/v1/inventory?if_version=", status.InventoryVersion)
	body, err := s.client.Call(ctx, http.MethodPut, path+"&dry_run=true", file)
	if err != nil {
		return err
	}
	var tried admin.Applied
	if err := json.Unmarshal(body, &tried); err != nil {
		return err
	}
	if _, err := s.client.Call(ctx, http.MethodPut, fmt.Sprint(path, "&retire=", len(tried.Changes.Retired)), file); err != nil {
		return err
	}
	return os.Remove(s.path(outdatedMarker))
}

func (s *System) inventoryPath() string { return s.path("served-%s", workload.SensorsFile) }

func (s *System) path(format string, args ...any) string {
	return filepath.Join(s.config.Data, fmt.Sprintf(format, args...))
}
