package registry

import (
	"reflect"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/transport/creds"
)

const maxEarlierChanges = 1000

// Follows reports whether s is known to have come from another state by some of these changes, and no others.
func (s *State) Follows(earlier *State, changes []uint64) bool {
	all := append(slices.Clip(s.EarlierChanges), s.LastChange)
	from := slices.Index(all, earlier.LastChange)
	return from >= 0 && !slices.ContainsFunc(all[from+1:], func(id uint64) bool { return !slices.Contains(changes, id) })
}

// Covers reports whether s is known to have every change that led to another state. It is false where that cannot be told.
func (s *State) Covers(earlier *State) bool {
	if s.Revision == earlier.Revision && s.LastChange == earlier.LastChange || slices.Contains(s.EarlierChanges, earlier.LastChange) {
		return true
	}
	digest := earlier.Site.Digest()
	hadInventory := s.InventoryVersion == earlier.InventoryVersion && s.Site.Digest() == digest ||
		slices.ContainsFunc(s.History, func(e Edit) bool { return e.Version == earlier.InventoryVersion+1 && e.Before == digest })
	lostToken := slices.ContainsFunc(earlier.Tokens, func(t Token) bool { return !s.Holds(t.Hash) && !s.RevokesToken(t) })
	// A token or a question that only s has may have been added since, or may be one that the other had removed.
	revivedToken := !earlier.NoneRevoked && slices.ContainsFunc(s.Tokens, func(t Token) bool { return !earlier.Holds(t.Hash) })
	onlyAdded := earlier.Revision == earlier.InventoryVersion+uint64(len(earlier.Tokens)+len(earlier.Questions))
	revivedQuestion := !onlyAdded && len(s.Questions) > len(earlier.Questions)
	lostQuestion := slices.ContainsFunc(earlier.Questions, func(q api.Standing) bool {
		return !slices.ContainsFunc(s.Questions, func(kept api.Standing) bool { return reflect.DeepEqual(kept, q) })
	})
	sameRoles := !earlier.EverMapped || slices.Equal(s.Mappings, earlier.Mappings)
	sameGroups := earlier.GroupsVersion == 0 || slices.Equal(s.Site.Groups(), earlier.Site.Groups())
	sameStations := reflect.DeepEqual(s.Processes.All(), earlier.Processes.All())
	// From level 2 every change has an entry, even one that leaves nothing else behind.
	hadEntries := len(s.Trail.Lacking(earlier.Trail)) == 0
	now := time.Now().UnixMilli()
	lostRevocation := slices.ContainsFunc(s.NotYetRevoked(earlier.Revoked), func(fingerprint string) bool { return !creds.HasLapsed(fingerprint, now) })
	return sameRoles && sameGroups && sameStations && hadEntries && hadInventory &&
		!lostToken && !revivedToken && !lostQuestion && !revivedQuestion && !lostRevocation
}
