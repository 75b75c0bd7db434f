package node

import (
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/query"
)

// stretching is the store's excursions, as they were when it had made so many changes to limits.
type stretching struct {
	stretched *query.Stretched
	store     *evidence.Store
	inventory *inventory.Inventory
	changes   uint64
}

// Stretched is the sensors that are known to be out of range. It returns the same pointer until they change.
func (n *Node) Stretched() *query.Stretched {
	if s, was := n.store, &n.stretching; s != nil && (was.store != s || was.inventory != s.Inventory || was.changes != s.Stretchings) {
		*was = stretching{query.NewStretched(s.Inventory, s.Excursions()), s, s.Inventory, s.Stretchings}
	}
	return n.stretching.stretched
}

// excursions is what a new store starts from.
func (n *Node) excursions() []inventory.Excursion {
	if n.store == nil {
		return n.Excursions
	}
	return n.store.Excursions()
}

// tellExcursions gives the other servers those that this one still has once it has caught up. They may have been away
// when those were read, or have failed to store them.
func (n *Node) tellExcursions() {
	if n.toldExcursions || !n.replica.Live() {
		return
	}
	n.toldExcursions = true
	if excursions := n.store.Excursions(); len(excursions) > 0 {
		n.append(&evidence.Batch{Excursions: excursions})
	}
}

// askExcursions follows a change of layout. Frames for the new one that came before it were dropped, as later ones for the old will be,
// and their station may never speak again. Each answer to the next barrier brings its server's excursions.
func (n *Node) askExcursions() {
	n.toldExcursions = false
	n.append(&evidence.Batch{Requests: &evidence.Requests{Layout: n.store.Layout.ID}})
	n.replica.ConfirmAfresh()
}

// checkExcursions asks for the values that would end them. Every server does, since one may know of an excursion that the others saw end.
func (n *Node) checkExcursions() {
	if n.Ready(n.now) {
		for _, sensor := range n.store.PerhapsBackInRange() {
			n.planner.Renew(n.now, sensor)
		}
	}
}
