package devicetest

import (
	"net"
	"testing"

	"github.com/otfabric/go-iec104/asdu"
	"github.com/otfabric/go-iec104/server"

	"halden.example/bracket/internal/testkit/testtool"
)

// RTU is an IEC 60870-5-104 outstation on loopback, with common address 1. It stops when its test ends.
type RTU struct {
	*server.Server
	// Address is HOST:PORT.
	Address string
}

// StartRTU starts go-iec104's server.
func StartRTU(tb testing.TB, handler server.HandlerFunc, options ...server.Option) *RTU {
	tb.Helper()
	outstation, err := server.New(handler, append(options, server.WithCommonAddrs(1))...)
	testtool.Must(tb, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testtool.Must(tb, err)
	go func() { _ = outstation.Serve(listener) }()
	tb.Cleanup(func() { _ = outstation.Close() })
	return &RTU{outstation, listener.Addr().String()}
}

// Points answers reads and interrogations with those objects, each in its own frame. Any other command fails the test.
// As with lib60870, only a confirmation has the request's originator address, and data has 0.
func Points(tb testing.TB, objects ...asdu.InformationObject) server.HandlerFunc {
	return points(tb, false, objects)
}

// NumberedPoints is Points with the request's originator address in every frame.
func NumberedPoints(tb testing.TB, objects ...asdu.InformationObject) server.HandlerFunc {
	return points(tb, true, objects)
}

func points(tb testing.TB, numbered bool, objects []asdu.InformationObject) server.HandlerFunc {
	reply := func(request *asdu.ASDU, cause asdu.Cause, object asdu.InformationObject) *asdu.ASDU {
		a := asdu.New(cause, 1, object)
		if numbered {
			a.Originator = request.Originator
		}
		return a
	}
	return func(s *server.Session, request *asdu.ASDU) {
		switch command := request.First().(type) {
		case asdu.Interrogation:
			_ = s.Confirm(request)
			for _, object := range objects {
				_ = s.Send(s.Context(), reply(request, command.Qualifier.Cause(), object))
			}
			_ = s.Terminate(request)
		case asdu.Read:
			for _, object := range objects {
				if object.Address() == command.IOA {
					_ = s.Send(s.Context(), reply(request, asdu.CauseRequest, object))
					return
				}
			}
			_ = s.Reject(request, asdu.CauseUnknownIOA)
		default:
			tb.Errorf("the RTU was sent %v", request)
		}
	}
}
