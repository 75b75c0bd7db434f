package planted

const dnp3Driver = "field/device/dnp3/dnp3.go"

var oldValue = catcher{"field/device/dnp3", "NoValueIsOld", "read the value of turn"}

var dnp3Bugs = []bug{
	{
		"a DNP3 read follows no marker",
		[]edit{{dnp3Driver, "markers := 0; !o.clear;", "markers := 0; false;"}},
		catcher{"field/device/dnp3", "NewProcessIsNeverGivenARepeatedReply", `reading 0 is \d+, <nil>; want`},
	},
	{
		"a DNP3 reply may have any number",
		[]edit{{dnp3Driver, "f.control&sequence == number && ", "number < 16 && "}},
		oldValue,
	},
	{
		"a DNP3 reply may be to any master",
		[]edit{{"field/device/dnp3/connection.go", "Outstation: f.From, Master: f.To}", "Outstation: f.From, Master: min(f.To, 3)}"}},
		oldValue,
	},
}
