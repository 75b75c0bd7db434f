package launch

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/transport/creds"
)

// Role is what a host does in a run on many machines.
type Role string

// A host has one of these roles.
const (
	Server Role = "server"
	Field  Role = "field"
	Sender Role = "sender"
)

// Host is one machine. The hosts of each role are numbered from 1, in the order of the list.
type Host struct {
	Name   string
	Role   Role
	Number int
	// Processes is how many field processes the host plays. They share one program, which reads the inventory once.
	Processes int
	// Centre is empty if the list names none.
	Centre string
}

// Hosts is all the machines of a run.
type Hosts []Host

// ReadHosts reads lines of "NAME ROLE", where a field host may add its number of processes, and any line may end with "in CENTRE".
// A # starts a comment.
func ReadHosts(path string) (Hosts, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var hosts Hosts
	for i, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if words := strings.Fields(line); len(words) > 0 {
			host, err := hosts.next(words)
			if err != nil {
				return nil, fmt.Errorf("%s, line %d: %w", path, i+1, err)
			}
			hosts = append(hosts, host)
		}
	}
	if servers := hosts.Count(Server); servers < 1 || servers > cluster.MaxServers || hosts.Count(Field) == 0 || hosts.Count(Sender) == 0 {
		return nil, fmt.Errorf("%s must list 1 to %d servers, a field host and a sender", path, cluster.MaxServers)
	}
	return hosts, nil
}

func (h Hosts) next(words []string) (host Host, err error) {
	if len(words) < 2 || !slices.Contains([]Role{Server, Field, Sender}, Role(words[1])) {
		return host, fmt.Errorf("%s needs a role: server, field or sender", words[0])
	}
	if _, listed := h.Find(words[0]); listed {
		return host, fmt.Errorf("%s is listed twice", words[0])
	}
	host = Host{Name: words[0], Role: Role(words[1]), Number: h.Count(Role(words[1])) + 1, Processes: 1}
	if last := len(words) - 1; last > 2 && words[last-1] == "in" {
		host.Centre, words = words[last], words[:last-1]
	}
	if len(words) > 2 {
		if host.Processes, err = strconv.Atoi(words[2]); err != nil || host.Processes < 1 || host.Role != Field || len(words) > 3 {
			return host, fmt.Errorf("only a field host's number of processes, and then 'in CENTRE', may follow the role, not %q", strings.Join(words[2:], " "))
		}
	}
	return host, nil
}

// Find looks a host up by its name.
func (h Hosts) Find(name string) (Host, bool) {
	if i := slices.IndexFunc(h, func(host Host) bool { return host.Name == name }); i >= 0 {
		return h[i], true
	}
	return Host{}, false
}

// Count is the number of hosts that have a role.
func (h Hosts) Count(role Role) (count int) {
	for _, host := range h {
		if host.Role == role {
			count++
		}
	}
	return count
}

// Servers has the HOST:PORT of each server.
func (h Hosts) Servers(port int) (addresses []string) {
	for _, host := range h {
		if host.Role == Server {
			addresses = append(addresses, net.JoinHostPort(host.Name, strconv.Itoa(port)))
		}
	}
	return addresses
}

// Beside returns the hosts of the same centre. A host with no centre has none.
func (h Hosts) Beside(host Host) Hosts {
	return slices.DeleteFunc(slices.Clone(h), func(other Host) bool { return host.Centre == "" || other.Centre != host.Centre })
}

// With returns the hosts that have a role.
func (h Hosts) With(role Role) Hosts {
	return slices.DeleteFunc(slices.Clone(h), func(host Host) bool { return host.Role != role })
}

// Files names, in dir, one result file of each host that has a role.
func (h Hosts) Files(dir string, role Role, extension string) (paths []string) {
	for _, host := range h.With(role) {
		paths = append(paths, host.File(dir, extension))
	}
	return paths
}

// File names one of the host's result files in dir.
func (h Host) File(dir, extension string) string {
	return filepath.Join(dir, h.Role.process(h.Number)+extension)
}

// Leads reports whether this is the first sender, which announces the start and collects the results.
func (h Host) Leads() bool { return h.Role == Sender && h.Number == 1 }

// Stations names those that a field host plays.
func (h Hosts) Stations(host Host, v *inventory.Inventory) (names []string) {
	for i, parts := host.Number-1, h.Count(Field); i < len(v.Stations); i += parts {
		names = append(names, v.Stations[i].Name)
	}
	return names
}

// Lead is the time from the announcement to time zero, in which the stations connect and get their sensor lists.
func (h Hosts) Lead(v *inventory.Inventory) time.Duration {
	const perHost = 10 * time.Millisecond
	return 3*lead + time.Duration(len(h))*perHost + time.Duration(v.Len())*leadPerSensor
}

func (r Role) process(n int) string { return fmt.Sprintf("%s-%d", r, n) }

// CreateSite writes what a run's hosts need besides the workload: the inventory, and credentials in a folder named after each.
func (h Hosts) CreateSite(dir string, v *inventory.Inventory) error {
	parts := h.Count(Field)
	var parties []creds.Party
	for _, host := range h {
		switch host.Role {
		case Server:
			parties = append(parties, creds.Party{Name: host.Name, Server: true, Hosts: []string{host.Name}})
		case Field:
			if each := len(v.Stations) / parts; host.Processes > each {
				return fmt.Errorf("%s has %d field processes, but the workload has only %d stations for each field host", host.Name, host.Processes, each)
			}
			parties = append(parties, creds.Party{Name: host.Name, Assigned: true})
		case Sender: // Only a server's certificate lets the first listen for the other hosts.
			if host.Leads() {
				parties = append(parties, creds.Party{Name: host.Name, Server: true, Hosts: []string{host.Name}})
			} else {
				parties = append(parties, creds.Party{Name: host.Name, Assigned: true})
			}
		}
	}
	if _, err := creds.Create(dir, parties...); err != nil {
		return err
	}
	var file strings.Builder
	if err := sheet.Write(&file, v); err != nil {
		return err
	}
	return creds.WriteFile(dir, workload.SensorsFile, []byte(file.String()))
}

// CheckSite refuses a site that was created for another workload, whose true replies would be judged wrong.
func CheckSite(dir string, v *inventory.Inventory) error {
	served, err := sheet.ReadFile(filepath.Join(dir, workload.SensorsFile))
	if err == nil && served.Digest() != v.Digest() {
		return fmt.Errorf("%s has another workload's sensors: run 'hosts prepare' again with this one", dir)
	}
	return err
}
