package opcua

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"halden.example/bracket/internal/transport/creds"
)

// namespaces remembers the URI that each index of one OPC UA server stood for when this machine first used it.
// It is kept on disk, because a server that is reconfigured may number its namespaces anew while the station is down.
type namespaces struct {
	dir, server string
	// aliases are the server's other URLs. What an index meant under them counts until it has been used under this one.
	aliases []string
	checked map[uint16]string
}

func namespacesOf(server string, aliases []string, dir string) *namespaces {
	return &namespaces{filepath.Join(dir, "namespaces"), server, aliases, map[uint16]string{}}
}

// checkFor also refuses an index that meant another namespace where this sensor was last read.
func (n *namespaces) checkFor(p *pins, sensor string, index uint16, uri string) error {
	if err := n.check(index, uri); err != nil {
		return err
	}
	return p.move(sensor, meaningFile(n.server, index), func(last string) error {
		if first, err := os.ReadFile(filepath.Join(n.dir, filepath.Base(last))); err == nil && string(first) != uri {
			return n.changed(index, string(first), uri, last)
		}
		return nil
	})
}

func (n *namespaces) changed(index uint16, first, uri, file string) error {
	return fmt.Errorf("namespace %d was %s and is now %s: name the right one with nsu=, or delete %s to accept it", index, first, uri, filepath.Join(n.dir, file))
}

// check refuses an index that has come to mean another namespace. The standard fixes the meaning of 0.
func (n *namespaces) check(index uint16, uri string) error {
	if index == 0 || n.checked[index] == uri {
		return nil
	}
	own := meaningFile(n.server, index)
	name, first, err := n.recall(index)
	if err == nil && string(first) != uri {
		return n.changed(index, string(first), uri, name)
	}
	if errors.Is(err, os.ErrNotExist) || err == nil && name != own {
		err = creds.WriteFile(n.dir, own, []byte(uri))
	}
	if err != nil {
		return fmt.Errorf("cannot remember what namespace %d means, so name it with nsu= or mend --device-dir: %w", index, err)
	}
	n.checked[index] = uri
	return nil
}

// recall returns the first file that has a meaning for an index, and that meaning.
func (n *namespaces) recall(index uint16) (name string, uri []byte, err error) {
	for _, server := range append([]string{n.server}, n.aliases...) {
		name = meaningFile(server, index)
		if uri, err = os.ReadFile(filepath.Join(n.dir, name)); !errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	return name, uri, err
}

func meaningFile(server string, index uint16) string {
	return fmt.Sprintf("%s-%d", fileName(server), index)
}
