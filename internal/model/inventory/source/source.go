// Package source parses the inventory's source column, which says where a sensor's value is read,
// and groups sources into requests.
package source

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"halden.example/bracket/internal/model/wire"
)

// Source is a Register, a Node, an Object, a Static, a Key, a Linked, a Topic or a Metric.
type Source interface {
	// batch is equal for sources that one request may read together.
	batch() batch
	// with returns a copy that holds these facts.
	with(Facts) Source
	// needs lists what its options leave unproved. NeedsOf drops those whose fact is stated.
	needs(wire.Spec) []Need
}

var parsers = map[string]func(*url.URL, options) (Source, error){"modbus": parseRegister, "opc.tcp": parseNode, "iec104": parseObject, DNP3: parseStatic}

// Parse reads a source, such as modbus://meter/holding/100?type=float32. Its errors say what to write instead.
func Parse(text string) (Source, error) {
	location, rest, _ := strings.Cut(text, "?")
	if scheme, place, found := strings.Cut(location, "://"); found && fedParsers[strings.ToLower(scheme)] != nil {
		o, err := parseOptions(rest)
		if err != nil {
			return nil, err
		}
		return fedParsers[strings.ToLower(scheme)](place, o)
	}
	u, err := url.Parse(location)
	if err != nil || parsers[u.Scheme] == nil || u.Hostname() == "" || u.Fragment != "" {
		return nil, errors.New("a source is modbus://HOST/holding/ADDRESS?type=TYPE, opc.tcp://HOST?node=NODE, iec104://HOST/COMMON_ADDRESS/OBJECT_ADDRESS, dnp3://HOST/OUTSTATION/analog/INDEX?master=ADDRESS, mqtt://HOST/TOPIC, sparkplug://HOST/GROUP/NODE?metric=NAME, feed://KEY or sensor://DEVICE/POINT")
	}
	if u.User != nil {
		return nil, errors.New("a source cannot hold a login before its host, since the inventory is no secret")
	}
	o, err := parseOptions(rest)
	if err != nil {
		return nil, err
	}
	return parsers[u.Scheme](u, o)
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

// whole returns an option that is a whole number.
func (o options) whole(name string, least, most, otherwise int) (int, error) {
	return parseWhole(name, cmp.Or(o[name], strconv.Itoa(otherwise)), least, most)
}

func parseWhole(name, text string, least, most int) (int, error) {
	n, err := parseUnsigned(text, 31)
	if err != nil || int(n) < least || int(n) > most {
		return 0, fmt.Errorf("%s %q is not from %d to %d", name, text, least, most)
	}
	return int(n), nil
}

// parseUnsigned reads decimal or 0x hexadecimal. Manuals pad addresses with zeros, so those do not mean octal.
func parseUnsigned(text string, bits int) (uint64, error) {
	if digits, hexadecimal := strings.CutPrefix(strings.ToLower(text), "0x"); hexadecimal {
		return strconv.ParseUint(digits, 16, bits)
	}
	return strconv.ParseUint(text, 10, bits)
}

// choice returns the index of an option's value. The first value is the default.
func (o options) choice(name string, values ...string) (int, error) {
	i := slices.Index(values, strings.ToLower(cmp.Or(o[name], values[0])))
	if i < 0 {
		return 0, fmt.Errorf("%s %q is not one of %s", name, o[name], strings.Join(values, ", "))
	}
	return i, nil
}
