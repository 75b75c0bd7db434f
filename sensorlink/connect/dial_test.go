package connect

import (
	"context"
	"net"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/sensorlink"
)

func TestAddressThatDoesNotAnswerGivesWayToTheNext(t *testing.T) {
	station := testtool.MustGet(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer func() { _ = station.Close() }()
	ctx, heard := context.WithCancel(t.Context())
	defer heard()
	go func() {
		if n, _ := station.Read(make([]byte, sensorlink.MaxBytes)); n > 0 {
			heard()
		}
	}()
	r := &runner{Config: Config{Station: station.LocalAddr().String()}, device: testtool.MustGet(sensorlink.NewDevice(sensorlink.Config{Name: "d"}))}
	r.lookUp = func(context.Context, string) ([]string, error) { return []string{"127.0.0.2", "127.0.0.1"}, nil }
	for range 2 {
		_, _ = r.converse(ctx)
	}
	if ctx.Err() == nil {
		t.Error("the second address was not tried")
	}
}

func TestEmptyDatagramIsPassedOver(t *testing.T) {
	near, far := net.Pipe()
	go func() {
		_, _ = far.Write(nil)
		_, _ = far.Write([]byte("x"))
	}()
	if n, err := (neverEmpty{near}).Read(make([]byte, 1)); n != 1 {
		t.Errorf("got %d bytes and %v", n, err)
	}
}
