package creds

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

const (
	// serverName is in every server's certificate, so that servers and stations can dial one at any address.
	serverName    = "server.bracket.invalid"
	stationScheme = "station"
	// Devices know a field process by its having a station, so one that names none has this. No inventory can have it.
	noStation = " "
)

// Party is the holder of a certificate: a server, a field process, or a device on the sensor link.
type Party struct {
	// Name is also the name of the party's folder.
	Name           string
	Server, Device bool
	// Hosts are the names and addresses by which clients reach a server.
	Hosts []string
	// Stations are those that a field process's certificate names, sorted. One that is Assigned names none, and has only the registry's.
	Stations []string
	Assigned bool
}

// PartyOf returns the other end of a connection that was made with an Identity's settings.
func PartyOf(state tls.ConnectionState) Party {
	if len(state.VerifiedChains) == 0 {
		return Party{}
	}
	return partyIn(state.VerifiedChains[0][0])
}

// TakeParty is PartyOf for a connection that was accepted, and may be called only once for it.
// It lets go of the certificate's parsed stations, which every collection of garbage would read for as long as the connection lasts.
// No other connection shares them, since a listener resumes no session.
func TakeParty(state tls.ConnectionState) Party {
	party := PartyOf(state)
	if len(party.Stations) > 0 {
		state.VerifiedChains[0][0].URIs = nil
	}
	all := strings.Join(party.Stations, "") // Each name would keep its whole URL.
	for i, station := range party.Stations {
		party.Stations[i], all = all[:len(station)], all[len(station):]
	}
	return party
}

// SpeaksFor reports whether the party may speak for that station.
func (p Party) SpeaksFor(station string) bool {
	_, found := slices.BinarySearch(p.Stations, station)
	return found
}

func isServer(c *x509.Certificate) bool {
	return slices.Contains(c.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
}

func partyIn(c *x509.Certificate) Party {
	p := Party{Name: c.Subject.CommonName, Server: isServer(c), Device: isDevice(c)}
	for _, name := range c.DNSNames {
		if name != serverName {
			p.Hosts = append(p.Hosts, name)
		}
	}
	for _, ip := range c.IPAddresses {
		p.Hosts = append(p.Hosts, ip.String())
	}
	for _, uri := range c.URIs {
		if station, err := url.PathUnescape(uri.Opaque); err == nil && uri.Scheme == stationScheme && station != noStation {
			p.Stations = append(p.Stations, station)
		} else if station == noStation {
			p.Assigned = true
		}
	}
	slices.Sort(p.Stations)
	return p
}

var (
	folderName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	hostName   = regexp.MustCompile(`^[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)
)

// CheckName refuses one that no party can have.
func CheckName(name string) error {
	if !folderName.MatchString(name) || name == authorityFolder || name == AdminFolder {
		return fmt.Errorf("%.70q cannot name a folder: use up to 64 letters, digits, dots, dashes and underscores, and not %q or %q",
			name, authorityFolder, AdminFolder)
	}
	return nil
}

// template is the party's certificate before it is signed.
func (p Party) template() (*x509.Certificate, error) {
	if err := CheckName(p.Name); err != nil {
		return nil, err
	}
	c := &x509.Certificate{
		Subject:     pkix.Name{CommonName: p.Name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if p.Server {
		return c, p.addHosts(c)
	} else if p.Device {
		c.ExtKeyUsage = []x509.ExtKeyUsage{deviceUsage}
		return c, nil
	}
	if p.Assigned {
		p.Stations = []string{noStation}
	}
	if len(p.Stations) == 0 || slices.Contains(p.Stations, "") {
		return nil, fmt.Errorf("%s: name each station that it may speak for", p.Name)
	}
	for _, station := range p.Stations {
		c.URIs = append(c.URIs, &url.URL{Scheme: stationScheme, Opaque: url.PathEscape(station)})
	}
	return c, nil
}

func (p Party) addHosts(c *x509.Certificate) error {
	if len(p.Stations) > 0 {
		return errors.New("a server cannot also speak for stations")
	}
	c.ExtKeyUsage = append(c.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	c.DNSNames = []string{serverName}
	for _, host := range p.Hosts {
		switch ip := net.ParseIP(host); {
		case ip != nil:
			c.IPAddresses = append(c.IPAddresses, ip)
		case hostName.MatchString(host):
			c.DNSNames = append(c.DNSNames, host)
		default:
			return fmt.Errorf("%s: %q is not a host name or an IP address (leave out the port)", p.Name, host)
		}
	}
	return nil
}
