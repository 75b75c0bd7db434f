package span_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/host"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

const (
	tick     = 2 * time.Millisecond
	period   = time.Second
	stations = 6
)

// site is four servers with real fronts and clocks of their own. Each partition is a cluster of real nodes, with its own simulated field.
// Partition 0 is on all four. It has no sensors if there are others, which are on three each.
type site struct {
	*rand.Rand
	now clock.Time
	// catalog is the last of catalogs, which has each version.
	catalog    *query.Catalog
	catalogs   []*query.Catalog
	truth      map[string]workload.Series
	servers    []*server
	partitions []*partition
	due        map[clock.Time][]func()
	// A front's message between servers is lost, and also repeated, by the chance loss. It takes up to delay ticks more than one.
	loss float64
	// far is how many ticks more each of those takes.
	far   int
	delay int
	// slowBeats is how many ticks more the site's beats take, which adds to the doubt about an instant. While it is barred they are lost.
	slowBeats int
	barred    bool
	// tap, unless it is nil, sees each of a front's messages between servers.
	tap   func(*deal.Message)
	calls []*call
	// piece is as in planner.Config. Even these few sensors need a focus for a quantile if it is small.
	piece int
}

type server struct {
	*site
	number int
	// ahead is its clock's lead.
	ahead time.Duration
	front *host.Front
}

type partition struct {
	*site
	field   *sim.Field
	members []*member
}

// member is one server's replica of a partition. One that is deaf keeps up with its peers, but gets nothing from any front.
type member struct {
	*server
	of   *partition
	node *node.Node
	// Its own front knows if it is missing.
	deaf, missing bool
	// skips is for how many ticks it leaves the fronts' messages waiting each time.
	skips int
}

// newSite has the same sensors and values for a seed, however many partitions it is split into. With none, partition 0 answers by itself.
func newSite(seed uint64, partitions int) *site {
	s := &site{Rand: rand.New(rand.NewPCG(seed, 0)), now: clock.Time(time.Second), truth: map[string]workload.Series{}, due: map[clock.Time][]func(){}}
	rows, homes := "id,station,quantity,min,max,period_ms,latency_ms,cost,zone,read,max_rate\n", map[string]uint64{}
	for station := range stations {
		phase, loads := time.Duration(s.IntN(1000))*time.Millisecond, 2+s.IntN(6)
		for i := range loads + 2 {
			id, values, kind := fmt.Sprintf("m%d-%d", station, i), []float64{float64(30 + s.IntN(40))}, [2]string{"load", ","}
			for k := range 90 {
				values = append(values, min(100, max(0, values[k]+float64(s.IntN(25)-12)/4)))
			}
			switch i - loads {
			case 0:
				kind = [2]string{"level", "on_demand,3"}
			case 1:
				kind[0], values = "tenth", slices.Repeat([]float64{0.1}, len(values))
			}
			s.truth[id] = workload.Series{Phase: phase, Values: values}
			rows += fmt.Sprintf("%s,s%d,%s,0,100,1000,%d,%d,z%d,%s\n", id, station, kind[0], 4+s.IntN(30), 1+s.IntN(9), (station+s.IntN(2))%4, kind[1])
		}
		homes[fmt.Sprint("s", station)] = uint64(1 + station%max(1, partitions))
	}
	s.piece = int(seed / 4 % 2 * 48)
	s.start(rows, homes, partitions)
	return s
}

func (s *site) start(rows string, homes map[string]uint64, partitions int) {
	whole := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader(rows))))
	for p := range uint64(partitions) {
		for station, home := range homes {
			if home == p+1 {
				whole = testtool.MustGet(whole.Moved(map[string]uint64{station: home}))
			}
		}
	}
	s.catalog = query.NewSiteCatalog(whole, 1, nil)
	s.catalogs = append(s.catalogs, s.catalog)
	for number := 1; number <= 4; number++ {
		v := &server{site: s, number: number, ahead: time.Duration(s.IntN(3_600_000)) * time.Millisecond}
		v.front = host.NewFront(host.FrontConfig{
			Self: number, Start: 1, Now: v.clock, Servers: s.serversOf, Offer: v.offer, Send: v.send, Reply: s.Reply, Fallback: s.Fallback,
			Stretched: func(*query.Catalog) *query.Stretched { return nil }, Coordinators: 2, Wake: func(int) {},
		})
		s.servers = append(s.servers, v)
	}
	for p := range whole.Slices() {
		s.partitions = append(s.partitions, s.newPartition(uint64(p)))
	}
	s.pass(1300 * time.Millisecond)
}

func (s *site) serversOf(p uint64) []int {
	return slices.DeleteFunc([]int{1, 2, 3, 4}, func(n int) bool { return p > 0 && n == 1+int(p+2)%4 })
}

// gridOf makes a slice look like a site of its own.
func (s *site) gridOf(p uint64) *node.Grid {
	slice := s.catalog.Site().Slices()[p]
	return node.Prepare(query.NewSiteCatalog(inventory.SiteOf(slice), s.catalog.Version, nil), s.catalog.Version, nil)
}

func (s *site) newPartition(number uint64) *partition {
	p, list, slice := &partition{site: s}, replica.List{Index: 1, Servers: s.serversOf(number)}, s.catalog.Site().Slices()[number]
	var truth []workload.Series
	for i := range slice.Len() {
		truth = append(truth, s.truth[slice.List()[i].ID])
	}
	p.field = sim.NewField(s.now, sim.Config{Inventory: slice, Truth: truth, Servers: len(list.Servers), Uplink: p, Seed: 1})
	members := node.Members{Generation: 1, Founders: list, Voters: list, Founder: true}
	for _, n := range list.Servers {
		members.Starts = append(members.Starts, replica.Identity{Server: n, Start: 1})
	}
	for i, n := range list.Servers {
		m := &member{server: s.servers[n-1], of: p}
		m.node = testtool.MustGet(node.New(m.clock(), node.Config{Self: n, Grid: s.gridOf(number), Out: m, Piece: s.piece}))
		p.members, members.Self = append(p.members, m), members.Starts[i]
		p.field.Receive(s.now, i, nil)
		m.node.LinkUp(m.clock(), 1)
		m.node.SetWallClock(m.clock(), time.Duration(s.now).Milliseconds())
		m.node.SetLedger(&breach.Ledger{})
		m.node.SetMembers(m.clock(), members)
	}
	return p
}

// edit has the partitions take an inventory on a little after the site.
func (s *site) edit(next *inventory.Site) {
	s.catalog = query.NewSiteCatalog(next, s.catalog.Version+1, s.catalog)
	s.catalogs = append(s.catalogs, s.catalog)
	for number, p := range s.partitions {
		for _, m := range p.members {
			grid := s.gridOf(uint64(number))
			s.after(1+min(number, 1)*4, func() { m.node.Built(m.clock(), grid) })
		}
	}
}

func (s *site) pass(d time.Duration) {
	for range d / tick {
		s.now = s.now.Add(tick)
		for _, do := range s.due[s.now] {
			do()
		}
		delete(s.due, s.now)
		for _, p := range s.partitions {
			for _, m := range p.members {
				m.node.Tick(m.clock())
			}
			p.field.Advance(s.now)
		}
		for _, m := range s.partitions[0].members {
			m.front.SiteTurned(m.clock(), m.node, s.catalogs[m.node.Grid.Version-1])
			m.front.Turn(0)
			m.front.Turn(1)
		}
	}
}

func (s *site) after(ticks int, do func()) {
	at := s.now.Add(time.Duration(ticks) * tick)
	s.due[at] = append(s.due[at], do)
}

func (s *site) inject(f workload.Fault) {
	f.At = time.Duration(s.now)
	for _, p := range s.partitions {
		p.field.Inject(f)
	}
}

func (v *server) clock() clock.Time { return v.now.Add(v.ahead) }

func (v *server) offer(partition uint64, input host.Input) bool {
	for _, m := range v.partitions[partition].members {
		if m.server == v && m.missing {
			return false
		} else if m.server == v && !m.deaf {
			v.after(m.untilTurn(), func() { input(m.node, v.clock()) })
		}
	}
	return true
}

func (v *server) send(to int, m *deal.Message) {
	data, peer := testtool.MustGet(m.MarshalMsg(nil)), v.servers[to-1]
	for _, arrives := range []bool{v.Float64() >= v.loss, v.Float64() < v.loss} {
		if read := new(deal.Message); arrives {
			if testtool.MustGet(read.UnmarshalMsg(data)); v.tap != nil {
				v.tap(read)
			}
			v.after(1+v.far+v.IntN(1+v.delay), func() { peer.front.FromPeer(peer.clock(), v.number, read) })
		}
	}
}

func (p *partition) setDeaf(deaf bool) {
	for _, m := range p.members {
		m.deaf = deaf
	}
}

func (*partition) Redial(int) {}

func (p *partition) Send(link int, up *wire.Up) {
	p.after(1, func() { m := p.members[link]; m.node.FromField(m.clock(), m.clock(), 1, up) })
}

func (m *member) untilTurn() int { return 1 + m.skips - int(time.Duration(m.now)/tick)%(1+m.skips) }

func (m *member) ToPeer(to int, message *node.Message) {
	ticks, peer := 1, m.of.members[slices.IndexFunc(m.of.members, func(x *member) bool { return x.number == to })]
	if m.of == m.partitions[0] {
		if ticks += m.slowBeats; m.barred {
			return
		}
	}
	m.after(ticks, func() { peer.node.FromPeer(peer.clock(), peer.clock(), m.number, message) })
}

func (m *member) ToField(_ uint64, d *wire.Down) {
	m.after(1, func() { m.of.field.Receive(m.now, slices.Index(m.of.members, m), d) })
}

func (*member) Renew(uint64)                     {}
func (*member) Amend(*breach.Amendment) bool     { return false }
func (*member) Resolve(*node.Grid, string, bool) {}
func (*member) Using(*node.Grid)                 {}
func (*member) Alarm(_, _ string)                {}
func (*member) LinksChanged(_, _ []string)       {}
