package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
)

// conflict tells an operator of disks that only they can choose between, or returns "".
func (m *Member) conflict() string {
	if m.stored.Barred == disk.Superseded {
		return fmt.Sprintf("server %d has a disk of cluster %s, whose place another has taken, so it serves nothing. "+
			"Save it with `bracket backup --allow-stale` if it has changes that you want, and start it on an empty --data folder", m.config.Self, m.stored.Identity())
	}
	if strangers := m.view().Strangers(); len(strangers) > 0 {
		return fmt.Sprintf("server %d has a disk of cluster %s, and servers %v have disks of another. No disk is overwritten. "+
			"Stop the servers of the cluster that is not wanted, and start them on their real --data folders, or on empty ones",
			m.config.Self, m.stored.Identity(), strangers)
	}
	if m.onlyRejoins != "" && m.now.Sub(m.leaderAt) > 2*waitForMissing {
		return fmt.Sprintf("server %d waits for the others to start the cluster without it, since it %s", m.config.Self, m.onlyRejoins)
	}
	if m.awaitsPermit() {
		return fmt.Sprintf("server %d has an empty --data folder, and waits to hear from its cluster. If the site has one, check that the right folder is mounted, "+
			"and start the other servers. For a new site, or to restore one that has lost every disk, run `bracket found --data DIR` on one server", m.config.Self)
	}
	if choice := m.undecided(); choice != "" {
		return choice
	}
	if m.mayBelongElsewhere() && m.now.Sub(m.leaderAt) > 2*waitForMissing {
		return fmt.Sprintf("server %d is empty, and founds no cluster while server %d has a log. Start the rest of that cluster, "+
			"or else save it with `bracket backup --allow-stale`, empty every --data folder and restore", m.config.Self, m.view().Claimant())
	}
	return cmp.Or(m.lostChanges(), m.rivalry(), m.twins())
}

// undecided tells an operator that a founding waits for a choice between two logs, or returns "".
func (m *Member) undecided() string {
	if m.hasLeader() || m.gatheredAt > m.now.Add(-waitForMissing) {
		return ""
	}
	present := m.disksInReach()
	var rivals, voters []int
	for server, log := range present {
		if others := log.Rivals(present); log.Voter && len(others) > 0 {
			rivals, voters = append(append(rivals, others...), server), append(voters, log.Voters...)
		}
	}
	if rivals == nil {
		return ""
	}
	advice := "no disk can show which were in force last. Save each with `bracket backup --allow-stale`. Then"
	slices.Sort(voters)
	if missing := slices.DeleteFunc(slices.Compact(voters), func(server int) bool { return present[server] != nil }); len(missing) > 0 {
		advice = fmt.Sprintf("only the disks of servers %v can show which were in force last. Start those servers. If they are lost,", missing)
	}
	slices.Sort(rivals)
	return fmt.Sprintf("two logs each have changes that the other lacks, and %s run `bracket rollback --data DIR` "+
		"on whichever of servers %v has the log to keep. The other is set aside", advice, slices.Compact(rivals))
}

// lostChanges tells an operator that enough servers are there to found a group, and all are behind, or returns "".
func (m *Member) lostChanges() string {
	if m.hasLeader() || m.gatheredAt > m.now.Add(-patience) || !m.ownSummary().Behind || m.hearsFounder() {
		return ""
	}
	return fmt.Sprintf("a station has seen changes that server %d and those in its reach lack, so their disks are old and they serve nothing. "+
		"Start a server that has a current --data folder. If there is none, or the disks were put back on purpose, "+
		"give those changes up with `bracket rollback --data DIR` on one server", m.config.Self)
}

// rivalry tells an operator why this server stays out although others are in reach, or returns "".
func (m *Member) rivalry() string {
	if m.hasLeader() || m.stored.Snapshot == nil || m.now.Sub(m.leaderAt) < 2*waitForMissing {
		return ""
	}
	own := m.ownSummary()
	if better := m.view().Outranker(own); better != 0 {
		return fmt.Sprintf("server %d has confirmed changes that server %d lacks, so only its disk can start the cluster. Start the rest of its servers, "+
			"or else save it with `bracket backup --allow-stale`, empty every --data folder and restore", better, m.config.Self)
	}
	for _, server := range m.knownMemberList().Voters() {
		if m.lastSeek(server).Disk.Barred && own.Voter {
			return fmt.Sprintf("server %d was removed, and the disk of server %d is from before that. Start the rest of the cluster on their real --data folders, "+
				"or else save server %[1]d with `bracket backup --allow-stale`, and start it on an empty one", server, m.config.Self)
		}
	}
	if leader := m.view().Excluder(func(log *lineage.Summary) bool { return log.History.Lacks(own.History.Confirmed) }); leader != 0 {
		return fmt.Sprintf("server %d has confirmed changes that the cluster of server %d lacks, and is not among its servers. "+
			"Save them with `bracket backup --allow-stale`, or add this server again", m.config.Self, leader)
	}
	return ""
}

// twins tells an operator of a second process that has outlasted any restart, or returns "".
func (m *Member) twins() string {
	server := m.heard.First(func(w *lineage.Word) bool {
		return m.now.Sub(w.Until) < diskMemory && w.Until.Sub(w.Since) > waitForMissing || w.Lasts() && w.UsesVote
	})
	if server == 0 {
		return ""
	}
	return fmt.Sprintf("two processes run as server %d, and server %d talks only to the one at the address that it shows. "+
		"Stop the other, or give it its own --id, or move the server to it with `bracket member replace`. Check every server's --peers", server, m.config.Self)
}
