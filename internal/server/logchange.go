package server

import (
	"log/slog"
	"time"

	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/trail"
)

// logChange runs on every server as it applies a change, so neither a caller that hangs up nor a lost leader can keep one out of the logs.
// A restart tells of the latest again, and entry tells such a line from a new one. Its revision is zero if it came in a snapshot.
func logChange(head *trail.Head, revision uint64) {
	message := "changed the registry"
	if head.Operation == admin.AddServer || head.Operation == admin.RemoveServer {
		message = "changed the servers"
	}
	slog.Info(message, "operation", head.Operation, "name", head.Name, "by", head.By, "address", head.Address,
		"revision", revision, "entry", head.ID, "at", time.UnixMilli(head.AtMs))
}
