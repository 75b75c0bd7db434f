package source

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
)

// Endpoint is one OPC UA server, and how to talk to it.
type Endpoint struct {
	URL string
	// Plain turns off signing and encryption.
	Plain bool
	// Fingerprint is the SHA-256 of the server's certificate in lower-case hexadecimal.
	// Unless Plain is set, no other server is read, so an empty one matches none.
	Fingerprint string
	// User is empty for an anonymous session. The password stays on the station.
	User string
}

// Node is an OPC UA variable.
type Node struct {
	Endpoint Endpoint
	ID       string
	Scaling
	Stamps Stamps
	Facts  Facts
}

// Stamps says which of a value's two timestamps shows its age.
type Stamps int

const (
	// StampsReads goes by the server's stamp, and also by the source's once that has been seen to follow polls.
	StampsReads Stamps = iota
	// StampsChanges goes by neither, since the server leaves those of a steady value alone.
	StampsChanges
	// StampsSource goes by the source's stamp, which each poll of the device renews.
	StampsSource
	// StampsServer goes by the server's stamp, whatever the source's does.
	StampsServer
)

func (n Node) batch() batch { return batch{line: n.Endpoint} }

func (n Node) plainID() string {
	parts := nodeID.FindStringSubmatch(n.ID)
	namespace, name := parts[1], parts[2]
	if number, ok := strings.CutPrefix(namespace, "ns="); ok {
		namespace = strings.TrimPrefix("ns="+strings.TrimLeft(number, "0"), "ns=;")
	}
	switch name[0] {
	case 'i':
		name = "i=" + cmp.Or(strings.TrimLeft(name[2:], "0"), "0")
	case 'g':
		name = strings.ToLower(name)
	}
	return namespace + name
}

var (
	nodeID      = regexp.MustCompile(`^(ns=\d{1,5};|nsu=[^;]+;)?(i=\d{1,10}|[sgb]=.+)$`)
	fingerprint = regexp.MustCompile(`^([0-9a-f]{64})?$`)
	// A user's name is also the name of its password's file.
	userName = regexp.MustCompile(`^([A-Za-z0-9][A-Za-z0-9._@-]*)?$`)
)

func parseNode(u *url.URL, o options) (Source, error) {
	if err := o.allow("node", "fingerprint", "security", "user", "scale", "offset", "stamps"); err != nil {
		return nil, err
	}
	n := Node{ID: o["node"], Endpoint: Endpoint{
		Plain:       o["security"] == "none",
		Fingerprint: strings.ToLower(strings.ReplaceAll(o["fingerprint"], ":", "")),
		User:        o["user"],
	}}
	switch e := n.Endpoint; {
	case !nodeID.MatchString(n.ID):
		return nil, fmt.Errorf("node %q is not a node id, such as ns=2;i=7 or nsu=urn:plant;s=Load", n.ID)
	case !e.Plain && o["security"] != "":
		return nil, fmt.Errorf("security %q: leave it out to sign and encrypt, or write none", o["security"])
	case !fingerprint.MatchString(e.Fingerprint):
		return nil, errors.New("fingerprint is not the 64 hexadecimal digits of a SHA-256")
	case !userName.MatchString(e.User):
		return nil, fmt.Errorf("user %q may hold only letters, digits and . _ @ -", e.User)
	case e.Plain && (e.User != "" || e.Fingerprint != ""):
		return nil, errors.New("security=none cannot protect a user's password or check a fingerprint")
	}
	address, err := hostPort(u, "4840")
	if err != nil {
		return nil, err
	}
	n.Endpoint.URL = "opc.tcp://" + address + u.EscapedPath()
	stamps, err := o.choice("stamps", "reads", "changes", "source", "server")
	if err != nil {
		return nil, err
	}
	n.Stamps = Stamps(stamps)
	n.Scaling, err = o.scaling()
	return n, err
}
