package io.varve.server.monitoring;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium from the PATH. Nothing is downloaded, and it resolves no host but loopback. */
record Browser(ChromeDriver driver) implements AutoCloseable {
    /** Skips the test if Chromium is absent, except in CI, where that is a failure. */
    static Browser start(Path temporaryDirectory) {
        ChromeOptions options = new ChromeOptions();
        options.setBinary(findProgram("chromium"));
        options.addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-dev-shm-usage",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--window-size=1280,1400");
        if ("root".equals(System.getProperty("user.name"))) {
            options.addArguments("--no-sandbox");
        }
        return new Browser(new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver"))
                        .withEnvironment(Map.of("TMPDIR", temporaryDirectory.toString()))
                        .build(),
                options));
    }

    private static File findProgram(String name) {
        Optional<File> program = Splitter.on(File.pathSeparator)
                .splitToStream(System.getenv().getOrDefault("PATH", ""))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst();
        String message = name + " is not on the PATH";
        assumeTrue(program.isPresent() || "true".equals(System.getenv("CI")), message);
        return program.orElseThrow(() -> new AssertionError(message));
    }

    WebElement findElement(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    void submitText(String selector, String text) {
        findElement(selector).clear();
        findElement(selector).sendKeys(text + "\n");
    }

    /** Returns the element's visible text once it contains {@code expected}. */
    String waitForText(String selector, String expected) throws Exception {
        MonitoredCluster.waitUntil(
                selector + " contains " + expected,
                () -> findElement(selector).getText().contains(expected));
        return findElement(selector).getText();
    }

    @Override
    public void close() {
        driver.quit();
    }
}
