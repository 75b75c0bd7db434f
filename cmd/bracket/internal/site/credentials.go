package site

import (
	"errors"
	"fmt"
	"strings"

	"halden.example/bracket/internal/transport/creds"
)

type credentialsCommand struct {
	Init    credentialsInit    `cmd:"" help:"Create an authority, an administrator's token, and a folder for each server and field process."`
	Issue   credentialsIssue   `cmd:"" help:"Add folders for more servers, field processes or devices."`
	Replace credentialsReplace `cmd:"" help:"Give a party a new key and revoke its old one, or make a new token for 'admin'."`
	Revoke  credentialsRevoke  `cmd:"" help:"Revoke a party's certificate, or the token of 'admin'."`
	List    credentialsList    `cmd:"" help:"Show who holds credentials."`
}

type siteArgument struct {
	Site string `arg:"" placeholder:"DIR" help:"The site's folder. It holds the authority's key, so keep it off the servers."`
}

type credentialsInit struct {
	siteArgument
	partyFlags
}

func (c *credentialsInit) Run() error {
	parties, err := c.parties()
	if err != nil {
		return err
	}
	site, err := creds.Create(c.Site, parties...)
	if err != nil {
		return err
	}
	printParties(site, parties...)
	fmt.Printf("%s\tthe administrator's %s, and %s for every client\n", site.Folder(creds.AdminFolder), creds.TokenFile, creds.AuthorityFile)
	return nil
}

type credentialsIssue struct {
	siteArgument
	partyFlags
	Replace bool `help:"Give existing parties these hosts or stations instead, and revoke their old certificates."`
}

func (c *credentialsIssue) Run() error {
	parties, err := c.parties()
	if err != nil {
		return err
	}
	if len(parties) == 0 {
		return errors.New("name a --server, a --field process or a --device")
	}
	site, err := creds.OpenSite(c.Site)
	if err != nil {
		return err
	}
	issue := site.Issue
	if c.Replace {
		issue = site.Reissue
	}
	done := 0 // by an earlier run, which may have been interrupted
	for _, p := range parties {
		switch err := issue(p); {
		case err == nil:
			printParties(site, p)
		case errors.Is(err, creds.ErrIssued) && done+1 < len(parties):
			done++
			fmt.Printf("%s\twas issued before, and keeps its key\n", site.Folder(p.Name))
		default:
			return err
		}
	}
	if c.Replace {
		fmt.Println(copyReminder)
	}
	return nil
}

const copyReminder = "The site's folders are up to date. Copy each to its machine, starting with any that has a new key.\n" +
	"If it was a server's key, also give every client the new ca.pem.\n" +
	"If it was a device's key, its station refuses the old one only once that field process has its copy.\n" +
	"Once any one server has its updated folder, all servers refuse the old key."

type partyArguments struct {
	siteArgument
	Name string `arg:"" help:"The name of a server, field process or device, or 'admin'."`
}

func (a *partyArguments) change(how func(*creds.Site, string) error) error {
	site, err := creds.OpenSite(a.Site)
	if err != nil {
		return err
	}
	if err := how(site, a.Name); err != nil {
		return err
	}
	fmt.Println(copyReminder)
	return nil
}

type credentialsReplace struct{ partyArguments }

func (c *credentialsReplace) Run() error { return c.change((*creds.Site).Replace) }

type credentialsRevoke struct{ partyArguments }

func (c *credentialsRevoke) Run() error { return c.change((*creds.Site).Revoke) }

type credentialsList struct{ siteArgument }

func (c *credentialsList) Run() error {
	site, err := creds.OpenSite(c.Site)
	if err != nil {
		return err
	}
	parties, err := site.Holders()
	printParties(site, parties...)
	return err
}

func printParties(site *creds.Site, parties ...creds.Party) {
	const shown = 5
	for _, p := range parties {
		role := "field process for " + strings.Join(p.Stations[:min(shown, len(p.Stations))], ", ")
		if more := len(p.Stations) - shown; more > 0 {
			role += fmt.Sprintf(" and %d more", more)
		}
		switch {
		case p.Server:
			role = "server at " + strings.Join(p.Hosts, ", ")
		case p.Device:
			role = "device"
		case p.Assigned:
			role = "field process"
		}
		fmt.Printf("%s\t%s\n", site.Folder(p.Name), role)
	}
}
