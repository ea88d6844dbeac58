package main

// Where the nodes are. It follows the cluster file as machines come and go, and remembers those that have gone.

import (
	"slices"
	"sync"
	"time"
)

// Follows a node's name, before the address that it no longer has.
const gone = " once at "

type Directory struct {
	file      string
	lock      sync.Mutex
	present   []string          // without the witness
	addresses map[string]string // of all that were ever present
	departed  []string
}

func readDirectory(file string) *Directory {
	d := &Directory{file: file, addresses: map[string]string{}}
	d.reread()
	return d
}

func (d *Directory) reread() {
	nodes := slices.DeleteFunc(readClusterFile(d.file).Nodes, func(it Node) bool { return it.Site == "witness" })
	d.lock.Lock()
	defer d.lock.Unlock()
	for _, name := range d.present {
		address := d.addresses[name]
		if !slices.ContainsFunc(nodes, func(it Node) bool { return it.API == address }) {
			d.departed, d.addresses[name+gone+address] = append(d.departed, name+gone+address), address
		}
	}
	d.present = nil
	for _, node := range nodes {
		d.present, d.addresses[node.Name] = append(d.present, node.Name), node.API
	}
}

func (d *Directory) keepCurrent() (stop func()) {
	ticker := time.NewTicker(100 * time.Millisecond)
	go func() {
		for range ticker.C {
			d.reread()
		}
	}()
	return ticker.Stop
}

func (d *Directory) nodes() []string {
	d.lock.Lock()
	defer d.lock.Unlock()
	return d.present
}

func (d *Directory) nodesGone() []string {
	d.lock.Lock()
	defer d.lock.Unlock()
	return d.departed
}

func (d *Directory) address(node string) string {
	d.lock.Lock()
	defer d.lock.Unlock()
	return d.addresses[node]
}
