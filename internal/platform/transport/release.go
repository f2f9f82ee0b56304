package transport

import (
	"fmt"
	"reflect"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A release is the versions and the messages that one release of Keelhaul knows. It never changes.
type release struct {
	oldest, newest protocol.Version
	routes         map[protocol.Tag]*protocol.Route
	tags           map[reflect.Type]protocol.Tag // by the type of a pointer to the message
}

var thisRelease = newRelease(protocol.OldestVersion, protocol.NewestVersion, protocol.Routes)

func newRelease(oldest, newest protocol.Version, routes []protocol.Route) *release {
	r := &release{oldest, newest, map[protocol.Tag]*protocol.Route{}, map[reflect.Type]protocol.Tag{}}
	for _, route := range routes {
		if r.routes[route.Tag] != nil {
			panic(fmt.Sprintf("two messages have the tag %d", route.Tag))
		}
		r.routes[route.Tag] = &route
		r.tags[reflect.PointerTo(reflect.TypeOf(route.Message))] = route.Tag
	}
	return r
}

// appendMessage appends a message's envelope. It panics if the message has no route.
func (r *release) appendMessage(b []byte, message any) []byte {
	tag, ok := r.tags[reflect.TypeOf(message)]
	if !ok {
		panic(fmt.Sprintf("%T is not a pointer to a message of protocol.Routes", message))
	}
	return appendEnvelope(b, tag, message)
}
