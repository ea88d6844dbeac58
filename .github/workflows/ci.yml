# The checks themselves are in .ci/run, so that you can run the same ones on your own machine.
name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  ci:
    runs-on: ubuntu-24.04
    timeout-minutes: 120
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-go@v5
        with:
          go-version: "1.26"
          cache: false
      - name: Install the Rust version in rust-toolchain.toml
        run: rustup toolchain install
      - run: .ci/run
