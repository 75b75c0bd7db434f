package site

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
	"halden.example/bracket/internal/transport/fieldlink"
)

func TestStationThatIsTakenAwayLeavesItsBrokenRatesButNoOldReading(t *testing.T) {
	dir := t.TempDir()
	site := testtool.MustGet(creds.Create(filepath.Join(dir, "site"), creds.Party{Name: "yard", Stations: []string{"kept", "taken"}}))
	list := newStationList(testtool.MustGet(creds.Open(t.Context(), site.Folder("yard"))), nil, dir)
	fileOf := func(station string) string {
		name := sha256.Sum256([]byte(station))
		return filepath.Join(dir, fmt.Sprintf("out-of-range-%x.json", name[:8]))
	}
	for _, station := range list.current() {
		testtool.Must(t, os.WriteFile(fileOf(station), []byte(`[{"reading": 5000}, {"rate": {}}]`), 0o600))
	}
	ctx, stop := context.WithCancel(t.Context())
	testtool.Must(t, list.host(ctx, func(context.Context, []string) error {
		list.share.Store(fieldlink.NewShare(nil, []string{"taken"}))
		stop()
		return nil
	}))
	for station, keepsReading := range map[string]bool{"kept": true, "taken": false} {
		if left := string(testtool.MustGet(os.ReadFile(fileOf(station)))); strings.Contains(left, "5000") != keepsReading || !strings.Contains(left, `"rate"`) {
			t.Errorf("station %s has %s", station, left)
		}
	}
}
