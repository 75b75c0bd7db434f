package opcua

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/transport/creds"
)

// identity is the same for a connected server under any name. Its URI alone will not do, since controllers of one make share theirs.
func (s *opcuaServer) identity() string {
	_, path := s.endpoint.Place()
	return fmt.Sprintf("%v%s %q", s.session.conn.RemoteAddr(), path, s.uris[:min(2, len(s.uris))])
}

// recognise takes up what was learnt of a server under its other names, so that an edit of its address forgets nothing.
func (s *opcuaServer) recognise(identity string) {
	aliases, err := noteName(s.network.Options.Dir, identity, s.endpoint.URL)
	if err != nil {
		slog.Warn("the names of an OPC UA server cannot be kept, so an edit of its address may forget what was learnt of it; mend --device-dir", "cause", err)
	}
	s.first = namespacesOf(s.endpoint.URL, aliases, s.network.Options.Dir)
	for _, alias := range aliases {
		s.lessons().adopt(lessonsOf(s.network, source.Endpoint{URL: alias}).all())
	}
}

// noteName records that a URL has led to a server, and returns the others that have. Each has a file, so processes need no lock.
func noteName(dir, identity, url string) (aliases []string, err error) {
	if dir == "" {
		return nil, nil
	}
	dir = filepath.Join(dir, "aliases", fileName(identity))
	own, noted := fileName(url)+".url", false
	files, _ := os.ReadDir(dir) // If this fails, the write makes the folder or says why.
	for _, file := range files {
		if file.Name() == own {
			noted = true
		} else if filepath.Ext(file.Name()) == ".url" {
			alias, err := os.ReadFile(filepath.Join(dir, file.Name()))
			if err != nil {
				return aliases, err
			}
			aliases = append(aliases, string(alias))
		}
	}
	if noted {
		return aliases, nil
	}
	return aliases, creds.WriteFile(dir, own, []byte(url))
}

func fileName(key string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(key))) }
