// Package source parses the inventory's source column, which says where a sensor's value is read.
package source

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// Source is a Register or a Node.
type Source interface{ source() }

func (Register) source() {}
func (Node) source()     {}

// Parse reads a source, such as modbus://meter/holding/100?type=float32. Its errors say what to write instead.
func Parse(text string) (Source, error) {
	location, rest, _ := strings.Cut(text, "?")
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "modbus" && u.Scheme != "opc.tcp" || u.Hostname() == "" || u.Fragment != "" {
		return nil, errors.New("a source is modbus://HOST/holding/ADDRESS?type=TYPE or opc.tcp://HOST?node=NODE")
	}
	if u.User != nil {
		return nil, errors.New("a source cannot hold a login before its host, since the inventory is no secret")
	}
	o, err := parseOptions(rest)
	if err != nil {
		return nil, err
	}
	if u.Scheme == "modbus" {
		return parseRegister(u, o)
	}
	return parseNode(u, o)
}

func hostPort(u *url.URL, defaultPort string) (string, error) {
	port := u.Port()
	if port == "" {
		port = defaultPort
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return "", fmt.Errorf("port %s is not from 1 to 65535", port)
	}
	return net.JoinHostPort(u.Hostname(), port), nil
}

type options map[string]string

// parseOptions differs from url.ParseQuery in keeping the semicolons and plus signs of node ids and numbers.
func parseOptions(text string) (options, error) {
	o := options{}
	if text == "" {
		return o, nil
	}
	for pair := range strings.SplitSeq(text, "&") {
		name, escaped, _ := strings.Cut(pair, "=")
		value, err := url.PathUnescape(escaped)
		if err != nil || value == "" {
			return nil, fmt.Errorf("option %q is not NAME=VALUE (write & as %%26 and %% as %%25)", pair)
		}
		if _, repeated := o[name]; repeated {
			return nil, fmt.Errorf("option %s is given twice", name)
		}
		o[name] = value
	}
	return o, nil
}

// allow refuses any other option, so that a misspelt one cannot silently change a value.
func (o options) allow(names ...string) error {
	for _, name := range slices.Sorted(maps.Keys(o)) {
		if !slices.Contains(names, name) {
			return fmt.Errorf("unknown option %q: use %s", name, strings.Join(names, ", "))
		}
	}
	return nil
}

// Scaling turns a device's number into the inventory's unit.
type Scaling struct{ Scale, Offset float64 }

// Apply returns raw in the inventory's unit.
func (s Scaling) Apply(raw float64) float64 { return raw*s.Scale + s.Offset }

func (o options) scaling() (Scaling, error) {
	scale, scaleErr := o.number("scale", 1)
	offset, offsetErr := o.number("offset", 0)
	if scaleErr == nil && scale == 0 {
		scaleErr = errors.New("scale cannot be 0")
	}
	return Scaling{scale, offset}, errors.Join(scaleErr, offsetErr)
}

func (o options) number(name string, otherwise float64) (float64, error) {
	text, given := o[name]
	if !given {
		return otherwise, nil
	}
	v, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(v) || math.IsInf(v, 0) {
		return 0, fmt.Errorf("%s %q is not a finite number with a decimal point", name, text)
	}
	return v, nil
}
