// Arguments: the CA, a certificate, its key, the version, the URL, the body's file and the manner. See ordinary.py.
package main

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(os.Args[1])))
	config := &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(os.Args[2], os.Args[3]))}}
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: os.Args[4] == "2", ExpectContinueTimeout: time.Minute}
	request := must(http.NewRequest("POST", os.Args[5], bytes.NewReader(must(os.ReadFile(os.Args[6])))))
	if os.Args[7] == "expect" {
		request.Header.Set("Expect", "100-continue")
	} else if os.Args[7] == "chunks" {
		request.ContentLength = -1
	}
	must(io.Copy(os.Stdout, must((&http.Client{Transport: transport, Timeout: 8 * time.Second}).Do(request)).Body))
}
