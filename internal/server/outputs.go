package server

import (
	"context"
	"log/slog"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
)

// The methods of node.Outputs run on the nodes' goroutines, so none of them waits or encodes.

func (s *server) Reply(ticket uint64, r *api.Reply) {
	s.handler.Queries.Reply(ticket, s.claims.explain(s.unlessOutranked(r)))
}
func (s *server) Fallback(ticket uint64, r *api.Reply) {
	s.handler.Queries.Fallback(ticket, s.claims.explain(s.unlessOutranked(r)))
}

func (s *server) ToPeer(server int, m *node.Message) { s.peers.send(server, m) }
func (s *server) fieldBytes() uint64                 { return s.hub.Bytes() }

func (s *server) ToField(link uint64, d *wire.Down) { s.hub.Send(link, d) }
func (s *server) Renew(above uint64)                { s.cluster.Renew(above) }

// Using has nothing to do, since the rest of the server reads the inventory from the Status.
func (*server) Using(*node.Grid) {}

func (s *server) Amend(a *breach.Amendment) (leads bool) {
	const _ = uint(cluster.MaxAside - node.MaxAmendment) // It must fit one entry.
	if leads = s.engine.Leader() == s.engine.self; leads {
		go func() { s.cluster.ProposeAside(registry.EncodeAmendment(a)) }()
	}
	return leads
}

func (s *server) Resolve(grid *node.Grid, query string, skipOutOfService bool) {
	s.engine.resolveLater(grid.Catalog, query, skipOutOfService)
}

// Alarm counts every alarm, but in a flood the log misses some.
func (s *server) Alarm(sensor, text string) {
	s.handler.CountAlarm()
	select {
	case s.alarms <- alarm{sensor, text}:
	default:
	}
}

type alarm struct{ sensor, text string }

const alarmQueue = 1024

func (s *server) logAlarms(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case a := <-s.alarms:
			if a.sensor == "" {
				slog.Warn(a.text)
			} else {
				slog.Warn("sensor alarm", "sensor", a.sensor, "cause", a.text)
			}
		}
	}
}

// LinksChanged names the first few stations. It writes on a goroutine of its own, since the engine must not wait for the log.
func (*server) LinksChanged(lost, returned []string) {
	const named = 10
	go func() {
		if len(lost) > 0 {
			slog.Warn("lost a field process", "stations", len(lost), "first", lost[:min(len(lost), named)])
		}
		if len(returned) > 0 {
			slog.Info("a field process is back", "stations", len(returned), "first", returned[:min(len(returned), named)])
		}
	}()
}
