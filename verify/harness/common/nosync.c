/* The control: with this preloaded, a router's syncs do nothing, and the check must fail. */
int fsync(int file) { return 0; }
int fdatasync(int file) { return 0; }
