package planted

const publishedBoard = "server/publish/board/board.go"

func master(says string) catcher { return catcher{"server/publish/board", "SimulatedMaster", says} }

var publishBugs = []bug{
	{
		"a published reply is dated from its arrival",
		[]edit{{publishedBoard, "clock.After(sent, -age-time.Millisecond)", "clock.After(received, -age-time.Millisecond)"}},
		master("the age is too low|an overdue reply passed"),
	},
	{
		"a published reply lasts for as long as the server's word",
		[]edit{{publishedBoard, "min(clock.After(r.earliest, s.OverdueAfter()), clock.After(sent, Lease))", "clock.After(sent, Lease)"}},
		master("an overdue reply passed"),
	},
	{
		"a published reply lasts until it is overdue, with no word from a server",
		[]edit{{publishedBoard, "const Lease = 5 * time.Second", "const Lease = time.Hour"}},
		master("a withdrawn reply passed"),
	},
	{
		"a server that lags brings back an earlier published reply",
		[]edit{{publishedBoard, "w.question.Equal(s.Standing) && r.precedes(w.round)", "false"}},
		master("an earlier reply came back"),
	},
	{
		"a published age leaves out that of its instant",
		[]edit{{publishedBoard, "-time.Duration(s.Reply.InstantAgeMs)*time.Millisecond", "0"}},
		master("the age is too low"),
	},
	{
		"a published float is rounded to the nearest",
		[]edit{{"server/publish/board/registers.go", "if float64(near) > x {", "if false {"}},
		master("rounded outward"),
	},
}
