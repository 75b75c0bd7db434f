package lab

import (
	"context"
	"errors"
	"os"
	"runtime/pprof"
	"time"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/lab/sim/replay"
)

type replayCommand struct {
	gridFlags
	ageFlags
	Policy       string        `help:"Policy to run instead of the default." placeholder:"NAME"`
	Until        time.Duration `help:"Leave out the queries from this time on, such as 60s."`
	ExplainEvery int           `help:"Have one reply in N explained, so that stale readings can be found." placeholder:"N"`
	Check        bool          `help:"Judge every reply, and exit with status 1 unless the run is valid." default:"true" negatable:""`
	Servers      int           `help:"Number of servers. A lone one is spared the workload's faults of servers." default:"1"`
	Processes    int           `help:"Number of field processes. The default is 1 for a lone server, and otherwise 20." placeholder:"N"`
	Partitions   int           `help:"About how many partitions to divide the sensors into. By default, as the servers would." placeholder:"N"`
	Centres      []string      `help:"Control centre of each server, in order, such as north,north,south,south,west." placeholder:"NAME"`
	distanceFlags
	Plain        bool    `help:"Call as a script with no client library would, as bench --plain does."`
	SensorLoss   float64 `help:"Share of the datagrams to lose, for sensors whose source is sensor://, such as 0.05." placeholder:"SHARE"`
	CPUTime      float64 `help:"Let the engines' work take this many times its real CPU time, each on a core of its own. Runs then differ." name:"cpu-time" placeholder:"FACTOR"`
	ServerFaults bool    `help:"Play the faults of servers. Without them, their times are still reported on." default:"true" negatable:""`
	Trace        bool    `help:"Print every fault and reply on standard error."`
	CPUProfile   string  `help:"File to write a CPU profile to." name:"cpuprofile" type:"path" placeholder:"FILE"`
}

func (c *replayCommand) Run(ctx context.Context) (err error) {
	w, err := c.aged(c.choose(0, c.Until))
	if err != nil {
		return err
	}
	if c.CPUProfile != "" {
		profile, createErr := os.Create(c.CPUProfile)
		if createErr != nil {
			return createErr
		}
		defer func() { err = errors.Join(err, profile.Close()) }()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	options := replay.Options{
		Policy: c.Policy, Seed: c.Seed, Until: c.Until, ExplainEvery: c.ExplainEvery, Unchecked: !c.Check, SensorLoss: c.SensorLoss,
		Servers: c.Servers, Processes: c.Processes, Partitions: c.Partitions, SpareServers: !c.ServerFaults, Plain: c.Plain, CPUTime: c.CPUTime,
		Centres: c.between(c.Centres),
	}
	if c.Trace {
		options.Trace = os.Stderr
	}
	result, err := replay.Run(ctx, w, options)
	if err != nil {
		return err
	}
	if err := result.Print(os.Stdout); err != nil {
		return err
	}
	if c.Check && !result.Verdict.Valid {
		return cli.Failed
	}
	return nil
}
