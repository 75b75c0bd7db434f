package site

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/base/durable"
)

// placeOf tells one device folder from every other and from its copies, whatever its machine is called. A folder that takes no file is a new one at each start.
// A cloned disk has the same files and inodes, but none of the network cards of the machine that used it last.
func placeOf(dir string, cards []string) uint64 {
	file, cardsFile := filepath.Join(dir, "place"), filepath.Join(dir, "place-cards")
	name, _ := os.ReadFile(file)
	listed, _ := os.ReadFile(cardsFile)
	known := strings.Fields(string(listed))
	isKnown := func(card string) bool { return slices.Contains(known, card) }
	if len(cards) > 0 && len(known) > 0 && !slices.ContainsFunc(cards, isKnown) {
		slog.Warn("the device folder was last used on another machine, which may still be running", "folder", dir)
		name, known = nil, nil
	}
	var err error
	if len(name) == 0 {
		name = []byte(rand.Text())
		err = errors.Join(durable.MkdirAll(dir), durable.WriteFile(file, name))
	}
	// A card that is missing now may only be slow to appear.
	if fresh := slices.DeleteFunc(slices.Clone(cards), isKnown); err == nil && len(fresh) > 0 {
		_ = durable.WriteFile(cardsFile, []byte(strings.Join(append(known, fresh...), "\n"))) // The next start tries again.
	}
	if err != nil {
		slog.Warn("the servers will not know this process after its machine restarts; mend --device-dir", "file", file, "cause", err)
	}
	return xxhash.Sum64(name) ^ inodeOf(file)
}

// networkCards gives the addresses that outlast a restart, going by Linux's /sys. A container with a network of its own has none.
func networkCards(sys fs.FS) (cards []string) {
	const permanent, madeUp = "0", 2
	read := func(link, name string) string {
		content, _ := fs.ReadFile(sys, path.Join(path.Dir(link), name))
		return strings.TrimSpace(string(content))
	}
	// The loader of a small board may make an address up at each start, and pass it off as permanent. A virtual machine keeps its own.
	boards, _ := fs.Glob(sys, "firmware/devicetree/base")
	links, _ := fs.Glob(sys, "class/net/*/device") // The patterns are sound.
	for _, link := range links {
		address, err := net.ParseMAC(read(link, "address"))
		if err == nil && read(link, "addr_assign_type") == permanent && (len(boards) == 0 || address[0]&madeUp == 0) {
			cards = append(cards, address.String())
		}
	}
	return cards
}
