/** Runs the Trino server. Its release archive has an equivalent main class, which is not among its libraries. */
void main() {
    new io.trino.server.Server().start(System.getProperty("trino.version"));
}
