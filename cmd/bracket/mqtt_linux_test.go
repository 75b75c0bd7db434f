package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

// mosquitto is a real broker. Its first port is open to all.
type mosquitto struct {
	*exec.Cmd
	t    *testing.T
	dir  string
	port int
}

func newMosquitto(t *testing.T) *mosquitto {
	testtool.Program(t, "mosquitto")
	return &mosquitto{t: t, dir: t.TempDir(), port: testtool.Ports(t)}
}

func (m *mosquitto) command(name string, args ...string) *exec.Cmd {
	command := exec.CommandContext(m.t.Context(), testtool.Program(m.t, name), args...)
	command.Dir = m.dir
	return command
}

func (m *mosquitto) run(script string) {
	m.t.Helper()
	if out, err := m.command("sh", "-ec", script).CombinedOutput(); err != nil {
		m.t.Fatalf("%s: %v: %s", script, err, out)
	}
}

func (m *mosquitto) launch(process *exec.Cmd) *exec.Cmd {
	testtool.Must(m.t, process.Start())
	m.t.Cleanup(func() { crash(process) })
	return process
}

func (m *mosquitto) start(more string) {
	config := fmt.Sprintf("user root\nper_listener_settings true\n%slistener %d 127.0.0.1\nallow_anonymous true\n", more, m.port)
	testtool.Must(m.t, os.WriteFile(filepath.Join(m.dir, "config"), []byte(config), 0o600))
	m.Cmd = m.launch(m.command("mosquitto", "-c", "config"))
	testtool.Eventually(m.t, "the broker listens", func() bool {
		conn, err := new(net.Dialer).DialContext(m.t.Context(), "tcp", fmt.Sprint("127.0.0.1:", m.port))
		return err == nil && conn.Close() == nil
	})
}

func (m *mosquitto) publish(args string) {
	m.run(fmt.Sprint("mosquitto_pub -h 127.0.0.1 -q 1 -p ", m.port, " ", args))
}

// check wants each source's line of bracket check to match a pattern. In a source, {0} is the broker's first port, and {1} the next.
func (m *mosquitto) check(wanted map[string]string) {
	m.t.Helper()
	csv, patterns := []string{"id,station,quantity,min,max,source"}, []string(nil)
	ports := strings.NewReplacer("{0}", fmt.Sprint(m.port), "{1}", fmt.Sprint(m.port+1), "{2}", fmt.Sprint(m.port+2))
	for text, pattern := range wanted {
		patterns = append(patterns, fmt.Sprintf(`(?m)^s%d +\d+ ms +%s`, len(csv), pattern))
		csv = append(csv, fmt.Sprintf("s%d,s%[1]d,load,-1e10,1e10,%s", len(csv), ports.Replace(text)))
	}
	path := filepath.Join(m.dir, "sensors.csv")
	testtool.Must(m.t, os.WriteFile(path, []byte(strings.Join(csv, "\n")), 0o600))
	out, _ := program(m.t, "check", path, "--device-dir", m.dir).CombinedOutput()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).Match(out) || strings.Contains(string(out), "sesame") {
			m.t.Errorf("want %s, and no password, in:\n%s", pattern, out)
		}
	}
}

func TestTopicOutlastsItsBrokerAndOldMessagesAreNotNew(t *testing.T) {
	m := newMosquitto(t)
	m.start("")
	m.run("head -c 9000000 /dev/zero >large")
	m.publish("-t yard/m -r -m 5")
	s := newFedSite(t, fmt.Sprintf(",,mqtt://127.0.0.1:%d/yard/m?security=none&deadband=1&heartbeat_ms=600000", m.port))
	repeat := func(args string, low, high float64) {
		s.await(args+" shows", 7, func(r *api.Reply) bool {
			m.publish("-t yard/m " + args)
			return between(low, high)(r)
		})
	}
	s.await("the retained message has not counted", 7, func(r *api.Reply) bool { return r.Unreachable == 1 })
	repeat("-m 10", 9, 11)
	repeat("-f large", 0, 100)
	repeat("-m 20", 19, 21)
	crash(m.Cmd)
	m.start("")
	repeat("-m 30", 29, 31)

	testtool.Must(t, s.station.Process.Signal(syscall.SIGSTOP))
	s.await("the station is silent", 7, between(0, 100))
	m.publish("-t yard/m -m 40")
	time.Sleep(2 * time.Second)
	testtool.Must(t, s.station.Process.Signal(syscall.SIGCONT))
	s.await("the station is back", 41, func(r *api.Reply) bool {
		if between(39, 41)(r) && r.SampleAgeMs < 2000 {
			t.Fatalf("40 was published over 2 s ago, and the reply is %+v", r)
		}
		return between(39, 41)(r)
	})
}

func TestRetainedValueThatWasReplacedBeforeTheSubscriptionIsNeverShown(t *testing.T) {
	m := newMosquitto(t)
	m.start("")
	publish := func(flag string, value int) {
		m.publish(fmt.Sprintf(`-t m %s -m '{"v": %d, "t": %d}'`, flag, value, time.Now().UnixMilli()))
	}
	publish("-r", 10)
	publish("", 90)
	s := newFedSite(t, fmt.Sprintf(",,mqtt://127.0.0.1:%d/m?security=none&json=v&time=t&heartbeat_ms=600000", m.port))
	s.await("the sensor is unreachable", 7, func(r *api.Reply) bool {
		if between(10, 10)(r) {
			t.Fatalf("90 has replaced 10, and the reply is %+v", r)
		}
		return r.Unreachable == 1
	})
	s.await("the next value shows", 7, func(r *api.Reply) bool {
		publish("-r", 30)
		return between(30, 30)(r)
	})
}

func TestCheckLogsInToABrokerUnderTLSOrSaysWhatIsMissing(t *testing.T) {
	m := newMosquitto(t)
	testtool.Program(t, "openssl")
	m.run(`for party in broker client; do
			openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=$party -addext subjectAltName=IP:127.0.0.1 -keyout $party.key -out $party.crt
		done
		mosquitto_passwd -b -c passwords ann sesame
		mkdir -p mqtt/127.0.0.1; echo sesame >mqtt/127.0.0.1/ann.password; echo sesame >mqtt/127.0.0.1/bob.password`)
	const secured = "listener %d 127.0.0.1\ncertfile broker.crt\nkeyfile broker.key\n"
	m.start(fmt.Sprintf(secured+"password_file passwords\n"+secured+"cafile client.crt\nrequire_certificate true\nuse_identity_as_username true\n", m.port+1, m.port+2))
	payload := fmt.Sprintf(`{"oil": {"top": 941}, "at": %d}`, time.Now().Unix()-60)
	m.publish("-t kept -r -m '" + payload + "'")
	m.launch(m.command("mosquitto_pub", "-h", "127.0.0.1", "-p", fmt.Sprint(m.port), "-t", "t", "-r", "-m", payload, "--repeat", "9999", "--repeat-delay", "0.2"))
	const topic = "/t?json=oil.top&time=at&scale=0.1&heartbeat_ms=3600000"
	m.check(map[string]string{"mqtt://127.0.0.1:{1}" + topic + "&user=ann": "UNKNOWN: .*not trusted.*mqtt/127.0.0.1/ca.pem"})
	m.run("cp broker.crt mqtt/127.0.0.1/ca.pem; mkdir mqtt/localhost; cp broker.crt mqtt/localhost/ca.pem")
	m.check(map[string]string{
		"mqtt://127.0.0.1:{1}" + topic + "&user=ann":                "94.1 *$",
		"mqtt://127.0.0.1:{1}" + topic + "&user=bob":                "UNKNOWN: .*refuses the login",
		"mqtt://127.0.0.1:{1}" + topic:                              "UNKNOWN: .*refuses the login",
		"mqtt://localhost:{1}" + topic + "&user=ann":                "UNKNOWN: .*mqtt/localhost/ann.password",
		"mqtt://localhost:{1}" + topic:                              "UNKNOWN: .*certificate is not valid for",
		"mqtt://127.0.0.1:{2}" + topic:                              "UNKNOWN: .*client.pem",
		"mqtt://127.0.0.1:{1}" + topic + "&security=none":           "UNKNOWN: .*security=none out",
		"mqtt://127.0.0.1:{0}" + topic:                              "UNKNOWN: .*needs security=none",
		"mqtt://127.0.0.1:{0}/t?security=none&json=oil.top&time=at": "UNKNOWN: .*1m.*beyond its heartbeat_ms",
		"mqtt://127.0.0.1:{0}/kept?security=none&json=oil.top":      "UNKNOWN: a retained message",
		"mqtt://127.0.0.1:{0}/t?security=none&json=top":             `UNKNOWN: .*lacks the field "top"`,
		"mqtt://127.0.0.1:{0}/t?security=none":                      "UNKNOWN: .*json=FIELD",
		"mqtt://127.0.0.1:{0}/T?security=none":                      "UNKNOWN: nothing has been published",
	})
	m.run("cat client.crt client.key >mqtt/127.0.0.1/client.pem")
	m.check(map[string]string{"mqtt://127.0.0.1:{2}" + topic: "94.1 *$"})
}

func TestSparkplugNodeOfEclipseTahuIsFollowedFromBirthToDeath(t *testing.T) {
	m, dir := newMosquitto(t), testtool.NodePackage(t, "testdata/edgenode")
	m.start("")
	startNode := func() (*exec.Cmd, func(string)) {
		node := m.command("node", dir, fmt.Sprint(m.port))
		input := testtool.MustGet(node.StdinPipe())
		return m.launch(node), func(statement string) { testtool.MustGet(fmt.Fprintln(input, statement)) }
	}
	node, do := startNode()
	const options = "?security=none&deadband=0&heartbeat_ms=600000&metric="
	wanted := map[string]string{
		"sparkplug://127.0.0.1:{0}/yard/other" + options + "Int8":      "UNKNOWN: its node has published no birth$",
		"sparkplug://127.0.0.1:{0}/yard/edge/other" + options + "Int8": "UNKNOWN: .*no birth of its device",
	}
	for name, value := range map[string]string{
		"Int8": "-8", "Int16": "-16", "Int32": "-32", "Int64": "-64", "UInt8": "200", "UInt16": "60000", "UInt32": "4e.09", "UInt64": "5e.09",
		"Float": "0.1", "Double": "0.3", "Boolean": "1", "String": "UNKNOWN: .*data type, which is 12", "int8": "UNKNOWN: .*no metric with this name",
	} {
		wanted["sparkplug://127.0.0.1:{0}/yard/edge"+options+name] = value + " *$"
	}
	m.check(wanted)

	s := newFedSite(t, fmt.Sprint(",,sparkplug://127.0.0.1:", m.port, "/yard/edge/meter", options, "Load/Total kW"))
	s.await("the birth that it asks for shows", 10, between(10.1, 10.1))
	unknown := between(0, 100)
	for _, step := range []struct {
		statement string
		shows     func(*api.Reply) bool
	}{
		{"load = 20; data()", between(20, 20)},
		{"load = 25; data(); data({value: 1, isHistorical: true, timestamp: Date.now() - 60000})", between(25, 25)},
		{"data({value: null})", unknown},
		{"load = 30; data({}, {compress: true})", between(30, 30)},
		{"data({properties: {Quality: {type: 'Int32', value: 500}}})", unknown},
		{"load = 35; data({properties: {Quality: {type: 'Int32', value: 192}}}, {compress: true, algorithm: 'GZIP'})", between(35, 35)},
		{"load = 40; client.seq++; client.publishNodeData(payload())", between(40, 40)},
		{"client.publishDeviceDeath('meter', payload())", unknown},
		{"load = 50; deviceBirth()", between(50, 50)},
	} {
		do(step.statement)
		s.await(step.statement, 10, step.shows)
	}
	crash(m.Cmd, node)
	s.await("the broker's loss shows", 10, unknown)
	m.start("")
	node, _ = startNode()
	s.await("the node is back", 10, between(10.1, 10.1))
	crash(node)
	s.await("its will shows", 10, unknown)
}
