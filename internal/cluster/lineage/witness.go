package lineage

import (
	"errors"
	"slices"
	"strings"
)

// witnessFormat begins an encoded Witness, which outlasts upgrades on the stations' disks.
const witnessFormat = 1

// Encode is the inverse of DecodeWitness.
func (w *Witness) Encode() []byte {
	encoded, _ := w.MarshalMsg([]byte{witnessFormat}) // Numbers and strings cannot fail.
	return encoded
}

// DecodeWitness trusts what the bytes say, so check who made them first.
func DecodeWitness(encoded []byte) (w Witness, err error) {
	if len(encoded) == 0 || encoded[0] != witnessFormat {
		return w, errors.New("the witness has an unknown format")
	}
	if _, err = w.UnmarshalMsg(encoded[1:]); err == nil && (w.Cluster == "" || w.Epoch > MaxWitnessed) {
		err = errors.New("no cluster can have made the witness")
	}
	return w, err
}

// Serial rises with each new witness of one epoch. An earlier release's does not replace a full one of the same changes.
func (w *Witness) Serial() uint64 {
	serial := w.Last.Index + w.Confirmed.Index
	if w.Full {
		serial++
	}
	return serial
}

// IsWarning reports whether a server of level 1 made it up, for releases that are older still. No station saw what it says.
func (w *Witness) IsWarning() bool { return w.Full && w.Group == 0 }

// Contradicts reports whether a log has lost what the witness saw, and no rollback has given that up.
func (w *Witness) Contradicts(disk *Summary, rolledBack uint64) bool {
	h := &disk.History
	rolledBack = max(rolledBack, h.RolledBack)
	switch {
	case disk.Cluster == "" || w.Epoch < rolledBack:
		return false
	case w.Cluster != disk.Cluster:
		return w.supersedes(disk.Cluster) && !slices.Contains(h.Supersedes, w.Cluster)
	case w.Full && w.RolledBack < rolledBack:
		return false
	}
	// As between two disks, changes that were never confirmed yield to others that have been since.
	// One that was confirmed late may be older than they are.
	outranked := h.lastAwaited().Index > w.Confirmed.Index && !h.Lacks(w.Confirmed) && h.RolledBack >= w.RolledBack
	return h.Lacks(w.Last) && !outranked
}

func (w *Witness) supersedes(cluster string) bool {
	return w.Supersedes == cluster || slices.Contains(strings.Fields(w.Earlier), cluster)
}

// IsOfRehearsal reports whether the witness's cluster was restored from a backup that was made by a group which still runs.
// Lost disks that turn up found a new group, so they can never pass for that one.
func (w *Witness) IsOfRehearsal(running uint64) bool { return w.SavedBy != 0 && w.SavedBy == running }

// WasSavedByFirstGroup is IsOfRehearsal for an earlier release's backup, which names no group. It takes the running group's log.
// A group that has made every change of its cluster is older than any backup of it.
func (w *Witness) WasSavedByFirstGroup(running *Summary) bool {
	h := &running.History
	first := h.FoundedAbove == 0 && h.Since == 0 && len(h.Runs) > 0 && h.Runs[0].Group == running.Group
	return first && w.SavedBy == 0 && w.supersedes(running.Cluster)
}
