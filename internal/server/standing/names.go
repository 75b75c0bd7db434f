package standing

import "slices"

func only(sorted []string) Names { return Names{Listed: sorted} }

func allBut(sorted []string) Names { return Names{AllBut: true, Listed: sorted} }

func (n Names) has(name string) bool { return n.AllBut != has(n.Listed, name) }

func (n Names) not() Names { return Names{!n.AllBut, n.Listed} }

func (n Names) and(other Names) Names {
	if n.AllBut == other.AllBut && slices.Equal(n.Listed, other.Listed) {
		return n
	}
	both := Names{AllBut: n.AllBut && other.AllBut}
	both.Listed = slices.DeleteFunc(union(n.Listed, other.Listed), func(name string) bool { return (n.has(name) && other.has(name)) == both.AllBut })
	return both
}

func (n Names) or(other Names) Names { return n.not().and(other.not()).not() }
