package main

// The addresses of the nodes. A Directory rereads the cluster file as machines are added and removed, and it remembers
// the addresses of the removed ones.

import (
	"slices"
	"sync"
	"time"
)

// A machine that has left the cluster is recorded as its name, then this text, and then its former address.
const gone = " once at "

type Directory struct {
	file      string
	lock      sync.Mutex
	present   []string          // the current data nodes, without the witness
	addresses map[string]string // by name, including the machines that have left
	departed  []string
}

func readDirectory(file string) *Directory {
	d := &Directory{file: file, addresses: map[string]string{}}
	d.reread()
	return d
}

func (d *Directory) reread() {
	d.lock.Lock()
	file := d.file
	d.lock.Unlock()
	nodes := slices.DeleteFunc(readClusterFile(file).Nodes, func(it Node) bool { return it.Site == "witness" })
	d.lock.Lock()
	defer d.lock.Unlock()
	if file != d.file {
		return
	}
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

// moveTo gives the same names the addresses in another cluster file.
func (d *Directory) moveTo(file string) {
	d.lock.Lock()
	d.file = file
	d.lock.Unlock()
	d.reread()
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
