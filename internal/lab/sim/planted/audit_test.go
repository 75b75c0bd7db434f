package planted

func changes(says string) catcher { return catcher{"lab/sim/changing", "ExactlyOneEntry", says} }

var auditBugs = []bug{
	{
		"a snapshot leaves out the audit trail",
		[]edit{{"server/registry/registry.go", "\t\tTrail: s.Trail,", ""}},
		changes("has 0 entries for a confirmed change"),
	},
	{
		"a restore adds the entries that the site has",
		[]edit{{"server/trail/trail.go", "if !seen[r.Head.ID] {", "if true {"}, {"server/admin/parts.go", "if len(lacking) == 0 {", "if false {"}},
		changes("has 2 entries for a confirmed change"),
	},
	{
		"a server that is added again gets another entry",
		[]edit{{"server/admin/audit.go", "if old == address {", "if false {"}},
		changes("has 2 entries for a confirmed change"),
	},
	{
		"the entry of a server's change is proposed apart from it",
		[]edit{{"cluster/membership.go", "m.proposeMemberList(r, steps, note)", "m.proposeMemberList(r, steps, nil); l.requested = func(err error) { m.Propose(note, false, next.done) }"}},
		changes("has 0 entries for a confirmed change|made although"),
	},
	{
		"a founder that passes over its own removal keeps the entry",
		[]edit{{"cluster/founding.go", "old.WithoutRemovalOf(m.config.Self)", "old"}},
		test("cluster", "TestNoteIsAppliedExactlyIfItsChangeIsMade"),
	},
}
