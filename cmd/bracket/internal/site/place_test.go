package site

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"testing/fstest"
)

func TestPlaceFollowsTheDeviceFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	if first := placeOf(dir, nil); placeOf(dir, nil) != first || placeOf(t.TempDir(), nil) == first {
		t.Error("a folder is not known again, or another passes for it")
	}
}

func TestCopyOfADeviceFolderIsAnotherPlace(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	first := placeOf(dir, nil)
	if err := os.CopyFS(copied, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	if placeOf(copied, nil) == first {
		t.Error("the copy passes for the folder")
	}
}

func TestClonedDiskIsAnotherPlaceButAChangeOfCardsIsNot(t *testing.T) {
	dir := t.TempDir()
	first := placeOf(dir, nil)
	for _, cards := range [][]string{{"a"}, {"a", "b"}, {"b"}, nil, {"a"}, {"c", "a"}} {
		if placeOf(dir, cards) != first {
			t.Errorf("with the cards %v, the machine is not known again", cards)
		}
	}
	if clone := placeOf(dir, []string{"d"}); clone == first || placeOf(dir, []string{"d"}) != clone {
		t.Error("a clone passes for the first, or is not known again")
	}
}

func TestOnlyLastingAddressesCountAsCards(t *testing.T) {
	sys := fstest.MapFS{}
	for name, card := range map[string][3]string{
		"eth0": {"device", "0", "00:50:56:00:00:01"}, "virtio": {"device", "0", "52:54:00:00:00:02"},
		"random": {"device", "1", "06:00:00:00:00:03"}, "veth": {"mtu", "0", "02:42:00:00:00:04"}, "modem": {"device", "0", ""},
	} {
		sys["class/net/"+name+"/"+card[0]] = &fstest.MapFile{}
		sys["class/net/"+name+"/addr_assign_type"] = &fstest.MapFile{Data: []byte(card[1] + "\n")}
		sys["class/net/"+name+"/address"] = &fstest.MapFile{Data: []byte(card[2] + "\n")}
	}
	if cards := networkCards(sys); !slices.Equal(cards, []string{"00:50:56:00:00:01", "52:54:00:00:00:02"}) {
		t.Errorf("a machine has %v", cards)
	}
	sys["firmware/devicetree/base"] = &fstest.MapFile{}
	if cards := networkCards(sys); !slices.Equal(cards, []string{"00:50:56:00:00:01"}) {
		t.Errorf("a small board has %v", cards)
	}
}

func TestStartIsSeenToRunUntilItEnds(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has marks")
	}
	start := rand.Uint64()
	machine, unmark := markStart(start)
	if machine == 0 || hasEnded(start) {
		t.Error("it has no mark")
	}
	if unmark(); !hasEnded(start) {
		t.Error("its mark has outlasted it")
	}
}
