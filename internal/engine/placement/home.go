package placement

import (
	"maps"
	"slices"
)

// Copies is how many servers hold each partition, if the site has that many.
const Copies = 3

// home is where a partition belongs. The replicas are dealt to the centres in turn, and within each centre to its servers in turn.
// With fewer than three centres no placement could survive the loss of each, so every server then counts as a centre.
func (t *Table) home(partition uint64, voters []int) (servers []int) {
	centres := t.byCentre(voters)
	if len(centres) < Copies {
		centres = slices.Collect(slices.Chunk(voters, 1))
	}
	if len(centres) == len(voters) && len(voters)%Copies == 0 { // Dealing in turn would make fixed threes.
		centres = make([][]int, Copies)
		for i, server := range voters {
			centres[i%Copies] = append(centres[i%Copies], server)
		}
	}
	for i := range min(Copies, len(voters)) {
		turn := int(partition-1)*Copies + i
		centre := centres[turn%len(centres)]
		place := turn / len(centres)
		if len(centres) == Copies {
			place += place / len(centre) * i // Each pass gives a server other partners, so that many share the work of its loss.
		}
		servers = append(servers, centre[place%len(centre)])
	}
	slices.Sort(servers)
	return servers
}

func (t *Table) byCentre(voters []int) [][]int {
	byName := map[string][]int{}
	for _, server := range voters {
		byName[t.centre(server)] = append(byName[t.centre(server)], server)
	}
	return slices.SortedFunc(maps.Values(byName), slices.Compare)
}

func (t *Table) centre(server int) string {
	if server < len(t.Centres) {
		return t.Centres[server]
	}
	return ""
}

// centresOf adds what the leader knows to what the table has.
func (t *Table) centresOf(site Site) []string {
	centres := slices.Clone(t.Centres)
	for i := 0; site.Centre != nil && i < len(site.Voters); i++ {
		server := site.Voters[i]
		if name := site.Centre(server); name != "" {
			centres = append(centres, make([]string, max(0, server+1-len(centres)))...)
			centres[server] = name
		}
	}
	return centres
}
