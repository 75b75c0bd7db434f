// Package operate is the commands that inspect or change a running cluster.
package operate

// Commands are in the order of the help.
type Commands struct {
	Status    statusCommand    `cmd:"" help:"Show servers, stations and unreachable sensors. Exit status 3 if the server asked is not ready, or the registry has no leader."`
	Refusals  refusalsCommand  `cmd:"" help:"Show recent refusals by cause, station, sensor and client, and which repair would help most."`
	Costs     costsCommand     `cmd:"" help:"Show the field cost that each question and each client has caused."`
	Audit     auditCommand     `cmd:"" help:"Show who changed what, and when, with the old and new values."`
	Inventory inventoryCommand `cmd:"" help:"Apply or export the list of sensors."`
	Group     groupCommand     `cmd:"" help:"Set, remove or list the numbers that belong to a group, such as a feeder's capacity."`
	Sensor    sensorCommand    `cmd:"" help:"Take a sensor out of service, put it back, or run a device on the sensor link."`
	Process   processCommand   `cmd:"" help:"Say which field process serves each station."`
	Token     tokenCommand     `cmd:"" help:"Add, revoke or list clients' tokens."`
	Role      roleCommand      `cmd:"" help:"Say which role each group's members get when they sign in."`
	Login     loginCommand     `cmd:"" help:"Sign in with your company account. Later commands use that for 12 hours."`
	Logout    logoutCommand    `cmd:"" help:"End the sign-in that 'login' made."`
	Member    memberCommand    `cmd:"" help:"Add, replace or remove a server."`
	Healing   healingCommand   `cmd:"" help:"Hold a divided site's healing during maintenance, or let it go on."`
	Level     levelCommand     `cmd:"" help:"Show how far an upgrade has got, or finish it by raising the site's level."`
	Backup    backupCommand    `cmd:"" help:"Save the inventory, the standing questions, the tokens, the roles and the audit trail to a file."`
	Restore   restoreCommand   `cmd:"" help:"Replace the inventory with a backup's, and bring back the standing questions and tokens that the site lacks. Those tokens get new secrets. Questions and tokens that the site has are left as they are."`
}
