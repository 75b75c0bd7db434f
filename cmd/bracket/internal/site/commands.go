// Package site is the commands that set up and run a real site's machines.
package site

// Commands are in the order of the help.
type Commands struct {
	Credentials credentialsCommand `cmd:"" help:"Create, replace and revoke a site's certificates and first token."`
	Found       foundCommand       `cmd:"" help:"Let a server's empty folder found a new cluster, once."`
	Rollback    rollbackCommand    `cmd:"" help:"Let servers on old disks serve, and give up the changes that those lack."`
	Server      serverCommand      `cmd:"" help:"Run one server."`
	Station     stationCommand     `cmd:"" help:"Run one field process that reads real devices."`
	Proxy       proxyCommand       `cmd:"" help:"Serve queries to this machine's scripts, and move them off a server that fails."`
	Publish     publishCommand     `cmd:"" help:"Give the replies of standing questions to SCADA or a historian, over Modbus or MQTT."`
	Check       checkCommand       `cmd:"" help:"Read each source of an inventory once, and print what it gave."`
}
