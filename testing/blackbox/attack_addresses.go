package main

// The addresses of machines that must never come to exist. The checker listens on each itself, so a request that is
// wrongly accepted sends no node to someone else's port.

import (
	"net"
	"strings"
	"sync"
)

func ownAddress() string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			must(listener.Accept()).Close()
		}
	}()
	return listener.Addr().String()
}

var spareAPI, sparePeer = sync.OnceValue(ownAddress), sync.OnceValue(ownAddress)

// spareSites returns the options that name another cluster's machines.
var spareSites = sync.OnceValue(func() []string {
	var machines []string
	for range 7 {
		machines = append(machines, ownAddress()+"/"+ownAddress())
	}
	return []string{"--site-a", strings.Join(machines[:3], ","), "--site-b", strings.Join(machines[3:6], ","), "--witness", machines[6]}
})
