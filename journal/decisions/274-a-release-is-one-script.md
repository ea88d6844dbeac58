# 274 A release is one script, and its package starts nothing

**Status:** Current.

| Question | Chosen | The alternative |
|---|---|---|
| What builds the package | `dpkg-deb` and `dpkg-shlibdeps` | `cargo-deb` is one more tool to compile, for five files |
| Who writes the unit and creates the user | `meridian install`, as before | The package would do it a second time, and on admin hosts too |
| A restart on upgrade | None | Unattended upgrades could restart a whole site at once, or start a node whose data needs `migrate` |
| The program's path in the unit | None: systemd searches `/usr/local/bin` and then `/usr/bin` | A fixed path fits only one way of installing |
| An older program in `/usr/local/bin` | The package is refused until that is a link to the new one, which also serves older units | It would silently go on running |
| The Rust client | Its sources, with the crates that it links | `cargo package` needs those crates in a registry |

The test installs the package into an empty tree, and runs `init`, `pack` and `install` with it. **No test has run the unit under systemd,** or the whole deployment guide
from the package. It resolves the Rust client's dependencies, and does not compile it.
