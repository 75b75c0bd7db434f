package share

import (
	"cmp"
	"slices"
	"time"
)

// node is the limiter's root, an owner or a name. Its debt and what it holds include its children's.
// It exists only while it has either.
type node struct {
	key      nodeKey
	weight   int
	parent   *node
	children map[nodeKey]*node

	debt time.Duration
	held int
	// debtors are the children in debt, and debtorsWeight is the sum of their weights.
	debtors       []*node
	debtorsWeight int
}

// nodeKey is an owner with its rank, or a name with a Kind.
type nodeKey struct {
	name string
	sort int
}

func child(parent *node, key nodeKey, weight int) *node {
	n := parent.children[key]
	if n == nil {
		if parent.children == nil {
			parent.children = map[nodeKey]*node{}
		}
		n = &node{key: key, weight: weight, parent: parent}
		parent.children[key] = n
	}
	return n
}

// paidBeforeClear bounds what the server will pay, to anyone, before an account has cleared its debt and cost.
// At each level the others get no more than their weights allow, and no more than they owe.
func (n *node) paidBeforeClear(cost time.Duration) time.Duration {
	paid := n.debt + cost
	for ; n.parent != nil; n = n.parent {
		others := n.parent.debtorsWeight
		if n.debt > 0 {
			others -= n.weight
		}
		paid += min(paid*time.Duration(others)/time.Duration(n.weight), n.parent.debt-n.debt)
	}
	return paid
}

func (n *node) add(debt time.Duration, held int) {
	for at := n; at != nil; at = at.parent {
		if at.debt == 0 && debt > 0 && at.parent != nil {
			at.parent.debtors = append(at.parent.debtors, at)
			at.parent.debtorsWeight += at.weight
		}
		at.debt += debt
		if at.held += held; at.held < 0 {
			panic("share: more memory was released than was held")
		}
	}
	n.closeIfUnused()
}

// pay takes an amount that is no more than the debt. Small debts come first, and leave the rest of their share to the others.
func (n *node) pay(amount time.Duration) {
	if n.debt -= amount; n.debt > 0 {
		slices.SortFunc(n.debtors, func(a, b *node) int {
			return cmp.Compare(a.debt*time.Duration(b.weight), b.debt*time.Duration(a.weight))
		})
	}
	weightLeft := n.debtorsWeight
	n.debtors = slices.DeleteFunc(n.debtors, func(debtor *node) bool {
		part := debtor.debt
		if n.debt > 0 {
			part = min(part, (amount*time.Duration(debtor.weight)+time.Duration(weightLeft-1))/time.Duration(weightLeft))
		}
		debtor.pay(part)
		amount, weightLeft = amount-part, weightLeft-debtor.weight
		if debtor.debt > 0 {
			return false
		}
		n.debtorsWeight -= debtor.weight
		if debtor.held == 0 {
			delete(n.children, debtor.key)
		}
		return true
	})
}

func (n *node) closeIfUnused() {
	for ; n.parent != nil && n.debt == 0 && n.held == 0; n = n.parent {
		delete(n.parent.children, n.key)
	}
}
