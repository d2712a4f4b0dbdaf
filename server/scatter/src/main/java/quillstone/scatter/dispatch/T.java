package quillstone.scatter.dispatch;
public final class T {
  public static double d(String n, double v) { return Double.parseDouble(System.getProperty(n, "" + v)); }
  public static long ms(String n, double v) { return (long) (1e6 * d(n, v)); }
  static final int W = Integer.getInteger("weight", 1);
  static final double K = d("K", 0), RAW = d("raw", 0), GAMMA = d("gamma", 0.3), NOISE = d("noise", 10) * 1e6;
  static final long B = ms("B", 40), CREDIT = ms("credit", 60), TAU = ms("tau", 60), SLOWER = ms("slower", 20);
  static final double OWN = d("own", 2), LATE = d("late", 1), TOLD = d("told", 0), FADE = d("fade", 0.3), UNSENT = d("unsent", 1);
  static final int TRIES = (int) d("tries", 16);
}
