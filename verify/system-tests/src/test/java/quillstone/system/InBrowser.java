package quillstone.system;

import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.interactions.Actions;
import quillstone.system.harness.Browser;

/** What tests of the console share. Screenshots go to this module's target folder. */
abstract class InBrowser {
  static ChromeDriver browser;

  @BeforeAll
  static void openBrowser() {
    browser = Browser.open();
  }

  @AfterAll
  static void quitBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  static void search(String words) {
    one("#query").sendKeys(words, Keys.ENTER);
  }

  static void find(String words, int hits) {
    one("#query").clear();
    search(words);
    awaitFound(hits);
  }

  /** Waits for a whole answer of that many hits, and for its facets. */
  static void awaitFound(int hits) {
    await(
        () ->
            text("#summary").matches(hits + " found([,:].*)?")
                && texts("[aria-busy=true]").isEmpty());
  }

  static WebElement facet(String value) {
    var button = By.xpath("//nav//button[span[1]='" + value + "']");
    await(() -> !browser.findElements(button).isEmpty());
    return browser.findElement(button);
  }

  static void follow(String link) {
    browser.findElement(By.linkText(link)).click();
  }

  static void choose(String option) {
    browser.findElement(By.xpath("//option[.='" + option + "']")).click();
  }

  /** Types wherever the focus is. */
  static void press(CharSequence... keys) {
    new Actions(browser).sendKeys(keys).perform();
  }

  static WebElement focused() {
    return browser.switchTo().activeElement();
  }

  /** What is visible. */
  static String text(String selector) {
    return one(selector).getText();
  }

  static WebElement one(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  @SuppressWarnings("unchecked")
  static List<String> texts(String selector) {
    return (List<String>)
        browser.executeScript(
            "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)",
            selector);
  }

  static void await(Callable<Boolean> condition) {
    Awaitility.await().atMost(PATIENCE).until(condition);
  }

  static void screenshot(String name) throws IOException {
    Files.write(
        Path.of("target", "console-" + name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
  }
}
