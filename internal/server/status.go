package server

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"halden.example/bracket/internal/engine/host"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/census"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/rpc"
)

const (
	replicasOperation = "replicas"
	// A node that takes longer than nodePatience to report counts as not ready, and so do all of a server that takes serverPatience.
	// Once every partition has been heard of, the other servers get only lastPatience, so that a dead one hardly delays a scrape.
	nodePatience, serverPatience, lastPatience = 300 * time.Millisecond, 700 * time.Millisecond, 150 * time.Millisecond
)

// surveyor finds out how the whole field stands. In a split site it must ask the other servers.
type surveyor struct {
	nodes   *host.Host
	peers   *admin.Peers
	pending func() int
	// One survey runs at a time, and owns the census.
	surveys singleflight.Group
	census  census.Census
}

func newSurveyor(nodes *host.Host, peers *admin.Peers, pending func() int) *surveyor {
	s := &surveyor{nodes: nodes, peers: peers, pending: pending}
	peers.Handle(replicasOperation, s.ownReplicas)
	return s
}

// Field implements httpapi.Engine.
func (s *surveyor) Field(ctx context.Context) (*httpapi.Field, error) {
	report, err := inspect(ctx, s.nodes, wire.SitePartition, (*node.Node).Report)
	if err != nil || report == nil {
		return nil, err
	}
	site := s.nodes.Runners()[0].Status().Catalog.Site()
	if !site.IsSplit() {
		return fieldOf(report), nil
	}
	joined, _, _ := s.surveys.Do("", func() (any, error) {
		told := s.gather(context.WithoutCancel(ctx), len(site.Slices()))
		return s.census.Join(clock.Now(), site.Slices(), s.nodes.Servers, told), nil
	})
	whole := joined.(*census.Field)
	field := fieldOf(&whole.Report)
	field.Partitions, field.PendingQueries = whole.Partitions, s.pending()
	return field, nil
}

func (s *surveyor) gather(ctx context.Context, partitions int) (all []census.Replica) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A call may need a new connection, which takes two round trips more.
	distance := 3 * s.nodes.FarthestTrip()
	members := s.peers.Cluster.Status().Members
	answers := make(chan []census.Replica)
	for _, member := range members {
		go func() {
			var told []census.Replica
			_ = s.peers.Read(ctx, member.Server, &rpc.Call{Operation: replicasOperation}, serverPatience+distance, &told) // Its replicas then show as not ready.
			answers <- told
		}()
	}
	heard := make([]bool, partitions)
	for range members {
		for _, r := range <-answers {
			if r.Partition < uint64(partitions) {
				all, heard[r.Partition] = append(all, r), true
			}
		}
		if !slices.Contains(heard, false) {
			time.AfterFunc(lastPatience+distance, cancel)
		}
	}
	return all
}

func (s *surveyor) ownReplicas(ctx context.Context, _ *rpc.Call) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	return inspectAll(ctx, s.nodes, func(n *node.Node, now clock.Time) *census.Replica {
		if report := n.Report(now); report != nil {
			return &census.Replica{Partition: n.Partition, Server: n.Self, Report: *report}
		}
		return nil
	}), nil
}

func fieldOf(report *node.Report) *httpapi.Field {
	field := &httpapi.Field{
		Stations: report.Stations, StationsSynced: report.StationsSynced,
		Unreachable: report.Unreachable, UnreachableSensors: []httpapi.SilentSensor{},
		OutOfRange: report.OutOfRange, OutOfRangeSensors: append([]string{}, report.OutOfRangeSensors...), StationsAt: report.StationsAt,
		BrokenRates: report.BrokenRates, BrokenRateSensors: append([]string{}, report.BrokenRateSensors...),
		Probes: report.Probes, Pushes: report.Pushes, Vouches: report.Vouches,
		SensorCost: report.SensorCost, StationCost: report.StationCost,
		DeviceRequests: report.Devices.Requests, DeviceBytes: report.Devices.Bytes,
		Bytes: report.Bytes, BytesPerS: report.ByteRate, StreamBytesPerS: report.StreamBytes,
		StreamingCostPerS: report.StreamingCost, PendingQueries: report.Pending,
	}
	for _, silent := range report.Silent {
		field.UnreachableSensors = append(field.UnreachableSensors, httpapi.SilentSensor(silent))
	}
	return field
}
