package quillstone.search.match;
public final class K { public static double p(String n,double d){return Double.parseDouble(System.getProperty("k."+n,""+d));}
 static final int MID=(int)p("mid",0); static final boolean ABOVE=p("above",0)>0; static final double SEEN=p("seen",0), REAL=p("real",0), BUDGET=p("budget",1); }