package hostlog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/workload"
)

// Order is a fault that the tester asked for, of one host.
type Order struct {
	At   time.Duration
	Kind workload.Kind
	Host string
}

// ReadOrders reads lines of "TIME kill SERVER...", "TIME cut FIELD..." and "TIME blackout". A # starts a comment.
func ReadOrders(path string, hosts launch.Hosts) (orders []Order, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if words := strings.Fields(line); len(words) > 0 {
			more, err := parseOrder(words, hosts)
			if err != nil {
				return nil, fmt.Errorf("%s, line %d: %w", path, i+1, err)
			}
			orders = append(orders, more...)
		}
	}
	slices.SortStableFunc(orders, func(a, b Order) int { return cmp.Compare(a.At, b.At) })
	return orders, nil
}

func parseOrder(words []string, hosts launch.Hosts) (orders []Order, err error) {
	malformed := errors.New("write a time such as 60s, and then 'kill SERVER...', 'cut FIELD...' or 'blackout'")
	at, err := time.ParseDuration(words[0])
	if err != nil || len(words) < 2 {
		return nil, malformed
	}
	kind, names := workload.Kind(words[1]), words[2:]
	role, known := map[workload.Kind]launch.Role{workload.Kill: launch.Server, workload.Blackout: launch.Server, workload.Cut: launch.Field}[kind]
	if !known || (kind == workload.Blackout) != (len(names) == 0) {
		return nil, malformed
	}
	if kind == workload.Blackout {
		for _, server := range hosts.With(launch.Server) {
			names = append(names, server.Name)
		}
	}
	for _, name := range names {
		if host, _ := hosts.Find(name); host.Role != role {
			return nil, fmt.Errorf("%s is not listed as a %s host", name, role)
		}
		orders = append(orders, Order{at, kind, name})
	}
	return orders, nil
}
