# The black-box check with Java, Go and Rust clients

Two runs on one machine, of 3 and 9 minutes, found no violation. The extended checker has not run on separate machines yet.
