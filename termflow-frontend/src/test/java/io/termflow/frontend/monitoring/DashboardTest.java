package io.termflow.frontend.monitoring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.termflow.frontend.events.RequestExecutor;
import io.termflow.frontend.events.WriteTimeouts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;

/** Drives the dashboard in a browser. */
@Timeout(180)
final class DashboardTest {
  @AutoClose private static Browser browser;

  private final StormProbe probe = new StormProbe();
  private MonitoringServer server;
  private String address;

  @BeforeAll
  static void startBrowser() {
    browser = new Browser();
  }

  @BeforeEach
  void startServer() throws IOException {
    HttpServer http =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    address = "127.0.0.1:" + http.getAddress().getPort();
    server =
        new MonitoringServer(
            http,
            new RequestExecutor(),
            new WriteTimeouts(),
            probe,
            null,
            (_, _) -> true,
            () -> true,
            _ -> {});
    browser.setWidth(1500);
  }

  @AfterEach
  void stopServer() {
    probe.responseGate.complete(null);
    server.close();
  }

  @Test
  void stormAndUntrustedTextAreShownWithoutMarkup() {
    openPage("#view=" + StormProbe.STALLED_VIEW_ID);
    browser.waitForText(
        "#detail-blocker",
        "task 1 on worker-4 waits at an exchange for the barrier of task 0 on worker-2");
    String page = browser.driver.getPageSource();
    for (String expected :
        List.of(
            "of 3,000 views",
            "1 suspended",
            "10 dead of 401 nodes",
            "with: </span><strong>worker worker-7 failed",
            "75 resets of 75 views, 25 still in progress",
            "epoch 501 waits for worker-2, worker-4",
            "<g class=\"failed\"><title>Exchange keys=[b]",
            "&lt;img src=x onerror=alert(1)&gt;",
            "&lt;script&gt;",
            "<title>view_2 - 1 stale, 25 resetting or starting, 1 suspended, ")) {
      assertTrue(page.contains(expected), expected);
    }
    String markup = page.replaceAll("title=\"[^\"]*\"", "");
    assertFalse(markup.contains("<img") || markup.contains("<script>"));
    // A cell for each view, a page of rows, and the header that restores the default order.
    assertEquals(
        StormProbe.VIEW_COUNT + 25 + 1,
        Pattern.compile("href=\"#view=\\d+\"").matcher(page).results().count());
  }

  @Test
  void incidentAndDeadWorkerListTheViewsThatReset() {
    openPage("");
    browser.waitForText("#incident", "List 75 views; 2,925 untouched.");
    browser.findElement("#incident a").click();
    browser.waitForText("#page-range", "1 to 25 of 75 views");
    browser.findElement("#timeline a").click();
    browser.waitForText("#selection", "with: worker worker-367 failed. 2,993 views did not.");
    browser.findElement("#node-worker-7").click();
    browser.waitForText("#page-range", "1 to 8 of 8 views");
    browser.waitForText("#view-rows", "view_2807");
  }

  @Test
  void suspendedViewShowsTheNextStepAndItsFailedReset() {
    probe.hasFailedReset = true;
    openPage("#view=1");
    browser.waitForText("#detail-advice", "resumes by itself");
    browser.waitForText("#detail-resets", "now suspended");
    browser.waitForText("#incident", "1 now suspended");
  }

  @Test
  void adviceHasTheStatementForItsCauseOnly() {
    openPage("#view=1");
    browser.waitForText(
        "#detail-advice", "ALTER MATERIALIZED VIEW public.view_1 SET (on_error = 'skip');");
    assertFalse(browser.findElement("#detail-advice").getText().contains("state_limit"));
    probe.suspensionError = "the view's state of 2 GB exceeds its state_limit of 1 GB";
    browser.waitForText(
        "#detail-advice", "ALTER MATERIALIZED VIEW public.view_1 RESET (state_limit);");
    assertFalse(browser.findElement("#detail-advice").getText().contains("on_error"));
  }

  @Test
  void viewsSortByCoresAndSize() {
    openPage("");
    browser.waitForText("#page-range", "unhealthy ones first, then by name");
    browser.findElement("#sort-cores").click();
    browser.waitForText("#view-rows tr", "view_1234 RUNNING 0.4 s 1 2.500");
    browser.findElement("#sort-size").click();
    browser.waitForText("#view-rows tr", "view_3000");
    browser.waitForText("#page-range", "largest first");
  }

  @Test
  void rowsShowTheFreshnessTargetAndSkippedRows() {
    openPage("#view=view_4");
    browser.waitForText("#detail-status", "staleness 0.4 s of 1.0 s");
    browser.waitForText("#summary", "1 skipping failing rows");
    browser.findElement("#filter").sendKeys("skips");
    browser.waitForText(
        "#view-rows", "view_3 RUNNING 0.4 s 1 0.150 12.0 KiB skips 1,001 failing rows");
  }

  @Test
  void inputsAndDependentsAreLinked() {
    openPage("#view=view_10");
    browser.waitForText("#detail-relations", "Reads shipments. Read by view_11");
    browser.findElement("#detail-relations a:last-child").click();
    browser.waitForText("#detail-relations", "Reads view_10, shipments");
    browser.findElement("#detail-relations a:last-child").click();
    browser.waitForText("#page-range", "1 to 2 of 2 views");
  }

  @Test
  void anyNodeIsFoundInAnyCase() {
    openPage("#filter=Worker-7");
    browser.waitForText("#page-range", "1 to 8 of 8 views");
    browser.findElement("#node-log-0").click();
    browser.waitForText("#node-detail", "log-0: log, alive, at 127.0.0.1:401 on host-0.");
    browser.waitForText("#page-range", "of 3,000 views");
  }

  @Test
  void panelTakesTheFocusAndBackRestoresThePosition() {
    browser.setWidth(390);
    openPage("#sort=size");
    browser.driver.executeScript("document.getElementById('view-2980').scrollIntoView()");
    Object position = browser.driver.executeScript("return scrollY");
    assertNotEquals(0L, position);
    browser.findElement("#view-2980").sendKeys(Keys.ENTER);
    browser.waitForText("#detail-name", "view_2980");
    assertEquals("detail", browser.driver.switchTo().activeElement().getDomAttribute("id"));
    browser.driver.navigate().back();
    browser.waitUntil(() -> position.equals(browser.driver.executeScript("return scrollY")));
    assertEquals("view_2980", browser.driver.switchTo().activeElement().getText());
  }

  @Test
  void wideGraphScrollsOnAPhone() {
    probe.joinedScanCount = 5;
    browser.setWidth(390);
    openPage("#view=4");
    browser.waitForText("#detail-graph", "Join");
    assertEquals(782, browser.findElement("#detail-graph svg").getSize().getWidth());
    assertEquals(
        true,
        browser.driver.executeScript("return document.documentElement.scrollWidth <= innerWidth"));
  }

  @Test
  void supersededResetsAreNotShownAsFinished() {
    probe.hasFailedReset = true;
    probe.firstViewId = 2;
    openPage("");
    browser.waitForText("#timeline", "1 reset in 0.0 s, 1 superseded by a later reset");
  }

  @Test
  void linkToReplacedViewOpensItsReplacement() {
    openPage("#view=" + StormProbe.REPLACED_VIEW_ID);
    browser.waitForText("#detail-name", "view_5");
    browser.waitForText("#detail-tasks", "worker-5");
  }

  @Test
  void openBarrierDoesNotHideTheErrorOfAnInput() {
    probe.inputError = "input view totals is suspended";
    openPage("#view=" + StormProbe.STALLED_VIEW_ID);
    browser.waitForText("#detail-blocker", "on worker-2. Cause: input view totals is suspended");
  }

  @Test
  void slowResponseIsNotBlamedOnTheFrontendAlone() {
    openPage("");
    probe.responseGate = new CompletableFuture<>();
    browser.waitForText("#connection", "or the coordinator leader");
  }

  @Test
  void deadLogServerIsNamedInsteadOfWorkers() {
    probe.isLogUp = false;
    openPage("");
    browser.waitForText("#log-outage", "log-0");
    browser.waitForText("#view-rows", "epoch 501 waits for the log; dead log servers: log-0");
  }

  @Test
  void stoppedFrontendMarksOldDataAndNeverShowsAnotherView() {
    openPage("#view=2");
    browser.waitForText("#detail-tasks", "worker-4");
    server.close();
    browser.waitForText(
        "#connection",
        "the frontend at " + address + " is down or unreachable. This is the state of");
    assertEquals("grayscale(1)", browser.findElement("#summary").getCssValue("filter"));
    browser.findElement("#view-87").click();
    browser.waitForText("#detail-name", "view_87");
    assertFalse(browser.findElement("#detail-tasks").isDisplayed());
  }

  @Test
  void frozenFrontendIsReportedUntilItAnswers() {
    openPage("");
    probe.responseGate = new CompletableFuture<>();
    browser.waitForText("#connection", "has not answered");
    probe.responseGate.complete(null);
    browser.waitUntil(() -> !browser.findElement("#connection").isDisplayed());
  }

  @Test
  void returnToHiddenTabMarksOldDataBeforeAnyResponse() {
    openPage("");
    Object isMarked =
        browser.driver.executeAsyncScript(
            """
        Object.defineProperty(document, 'hidden', {value: true, configurable: true});
        const timer = setInterval(() => {
          if (!document.body.classList.contains('outdated')) return;
          clearInterval(timer);
          delete document.hidden;
          document.dispatchEvent(new Event('visibilitychange'));
          arguments[0](document.body.classList.contains('outdated'));
        }, 100);
        """);
    assertEquals(true, isMarked);
    browser.waitUntil(() -> browser.findElement("#summary").getCssValue("filter").equals("none"));
  }

  @Test
  void pagesAreDisabledBeforeTheFirstData() {
    probe.isCoordinatorUp = false;
    browser.driver.get("http://" + address);
    browser.waitForText("#connection", "Cannot update: no coordinator leader answers.");
    assertFalse(browser.findElement("#previous-page").isEnabled());
    assertFalse(browser.findElement("#next-page").isEnabled());
  }

  @Test
  void filterAndPageSurviveReloadAndBack() {
    openPage("#page=-3");
    browser.findElement("#filter").sendKeys("view_12");
    browser.waitForText("#page-range", "1 to 25 of 111 views");
    browser.findElement("#next-page").click();
    browser.driver.navigate().refresh();
    browser.waitForText("#page-range", "26 to 50 of 111 views");
    assertEquals("view_12", browser.findElement("#filter").getDomProperty("value"));
    browser.driver.navigate().back();
    browser.waitForText("#page-range", "1 to 25 of 111 views");
    browser.driver.navigate().back();
    browser.waitForText("#page-range", "1 to 25 of 3,000 views");
    browser.findElement("#filter").sendKeys("stale");
    browser.waitForText("#page-range", "1 to 1 of 1 view");
  }

  @Test
  void linkToDroppedViewSaysSoAndEscapeClosesThePanel() {
    openPage("#view=99999");
    browser.waitForText("#detail", "It was dropped");
    browser.findElement("body").sendKeys(Keys.ESCAPE);
    browser.waitUntil(() -> !browser.findElement("#detail").isDisplayed());
  }

  @Test
  void focusFollowsItsViewWhenRowsReorder() {
    openPage("");
    browser.driver.executeScript("document.getElementById('view-87').focus()");
    probe.firstViewId = 3;
    browser.waitForText("#page-range", "of 2,998 views");
    assertEquals("view_87", browser.driver.switchTo().activeElement().getText());
  }

  @Test
  void emptyClusterShowsHowToConnect() {
    probe.firstViewId = StormProbe.VIEW_COUNT + 1;
    openPage("");
    browser.waitForText("#empty-cluster", "psql -h 127.0.0.1 -p 4566 -U termflow termflow");
  }

  /** Leaves a screenshot in target/. */
  @ParameterizedTest
  @ValueSource(ints = {390, 1280})
  void nothingIsClipped(int width) throws IOException {
    browser.setWidth(width);
    openPage("#view=2");
    browser.waitForText("#detail-tasks", "worker-4");
    Files.write(
        Path.of("target/dashboard-" + width + ".png"),
        browser.driver.getScreenshotAs(OutputType.BYTES));
    assertEquals(
        List.of(),
        browser.driver.executeScript(
            """
        return [...document.querySelectorAll('html, section, #views td, .graph')]
            .filter((element) => element.scrollWidth > element.clientWidth)
            .map((element) => element.outerHTML.slice(0, 80));
        """));
  }

  private void openPage(String fragment) {
    browser.driver.get("http://" + address + "/" + fragment);
    browser.waitForText("#summary", "fresh of");
  }
}
