// Package lab is the commands that run and measure Bracket on a simulated grid.
package lab

// Commands are in the order of the help.
type Commands struct {
	Up       upCommand       `cmd:"" help:"Run servers and a simulated grid on this machine, until Ctrl-C."`
	Estimate estimateCommand `cmd:"" help:"Say what Bracket would cost at a site, from its inventory, a historian's export and some questions."`
	Bench    benchCommand    `cmd:"" help:"Run a workload on this machine, and check every reply against the truth."`
	Load     loadCommand     `cmd:"" help:"Send a workload's queries to a running cluster, and check every reply."`
	Judge    judgeCommand    `cmd:"" help:"Check again the replies that 'load --save' kept."`
	Hosts    hostsCommand    `cmd:"" help:"Run a workload on many machines, from a list of their roles."`
	Simulate simulateCommand `cmd:"" help:"Run simulated stations and sensors against real servers."`
	Generate generateCommand `cmd:"" help:"Write a workload folder."`
	Replay   replayCommand   `cmd:"" help:"Play a workload against one or more servers in virtual time, and print its field cost."`
	Relays   relaysCommand   `cmd:"" hidden:"" help:"Play the distance between centres. 'bench' starts it."`
	Devices  devicesCommand  `cmd:"" hidden:"" help:"Run a workload's sensors as devices. 'up' and 'bench' start it."`
	Witness  witnessCommand  `cmd:"" hidden:"" help:"Note when this machine freezes. 'bench' and 'load' start it."`
}
