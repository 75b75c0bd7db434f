// Package devicetest starts Modbus and OPC UA servers that others wrote, for tests to read.
package devicetest

import (
	"bufio"
	_ "embed"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

var (
	//go:embed modbus_server.py
	modbusScript string
	//go:embed opcua_server.py
	opcuaScript string
)

// Server is a device on loopback. It stops when its test ends.
type Server struct {
	// Address is HOST:PORT.
	Address string
	// Fingerprint is that of an OPC UA server's certificate.
	Fingerprint string

	tb      testing.TB
	process *exec.Cmd
	orders  io.Writer
	replies *bufio.Reader
}

// Modbus starts pymodbus. Its script lists the orders that it takes.
func Modbus(tb testing.TB) *Server { return start(tb, "pymodbus.server", modbusScript, "tcp") }

// ModbusRTU is Modbus with a serial line's frames.
func ModbusRTU(tb testing.TB) *Server { return start(tb, "pymodbus.server", modbusScript, "rtu") }

// OPCUA starts asyncua, offering only encrypted sessions or only plain ones. Its script lists the orders that it takes.
func OPCUA(tb testing.TB, encrypted bool) *Server {
	return start(tb, "asyncua", opcuaScript, fmt.Sprint(encrypted), tb.TempDir())
}

func start(tb testing.TB, module, script string, args ...string) *Server {
	tb.Helper()
	s := &Server{tb: tb, process: exec.CommandContext(tb.Context(), testtool.Python(tb, module), append([]string{"-uc", script}, args...)...)}
	s.process.Stderr = tb.Output()
	var err error
	s.orders, err = s.process.StdinPipe()
	s.check(err)
	replies, err := s.process.StdoutPipe()
	s.check(err)
	s.replies = bufio.NewReader(replies)
	s.check(s.process.Start())
	tb.Cleanup(func() { _ = s.process.Wait() })
	s.Address, s.Fingerprint, _ = strings.Cut(s.reply(), " ")
	return s
}

// Do has the server carry out one order, and returns what it says.
func (s *Server) Do(format string, args ...any) string {
	s.tb.Helper()
	_, err := fmt.Fprintf(s.orders, format+"\n", args...)
	s.check(err)
	return s.reply()
}

// Signal sends the server's process a signal, as to freeze or end it.
func (s *Server) Signal(signal os.Signal) { s.check(s.process.Process.Signal(signal)) }

func (s *Server) reply() string {
	s.tb.Helper()
	line, err := s.replies.ReadString('\n')
	s.check(err)
	return strings.TrimSpace(line)
}

func (s *Server) check(err error) {
	s.tb.Helper()
	if err != nil {
		s.tb.Fatalf("device server: %v", err)
	}
}
