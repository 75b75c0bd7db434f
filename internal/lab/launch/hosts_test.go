package launch

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func readHosts(t *testing.T, text string) (Hosts, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "hosts")
	testtool.Must(t, os.WriteFile(path, []byte(text), 0o600))
	return ReadHosts(path)
}

func TestProcessesAreNumberedWithinTheirRole(t *testing.T) {
	hosts, err := readHosts(t, "\ufeffa field 3\r\n\r\nb server # the old one\r\nc\tfield\r\nd sender\r\ne server")
	want := Hosts{{"a", Field, 1, 3, ""}, {"b", Server, 1, 1, ""}, {"c", Field, 2, 1, ""}, {"d", Sender, 1, 1, ""}, {"e", Server, 2, 1, ""}}
	if err != nil || !slices.Equal(hosts, want) {
		t.Errorf("got %v, %v", hosts, err)
	}
}

func TestHostsAreNearTheServersOfTheirCentre(t *testing.T) {
	hosts, err := readHosts(t, "a server in north\nb server in south\nc server\nd field 2 in south\ne sender in north\nf sender")
	testtool.Must(t, err)
	for name, want := range map[string][]string{"d": {"b:1"}, "e": {"a:1"}, "f": nil} {
		host, _ := hosts.Find(name)
		if got := hosts.Beside(host).Servers(1); !slices.Equal(got, want) {
			t.Errorf("%s is near %v, want %v", name, got, want)
		}
	}
}

func TestMistakesInAListOfHostsAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"a server\nb station": "line 2: b needs a role",
		"a server\na field":   "line 2: a is listed twice",
		"a server 2":          "only a field host's number",
		"a field 0":           "only a field host's number",
		"a server\nb field":   "and a sender",
	} {
		if _, err := readHosts(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}
