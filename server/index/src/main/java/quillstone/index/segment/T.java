package quillstone.index.segment;

public final class T { static final java.util.Properties P=new java.util.Properties(); static { try(var in=T.class.getResourceAsStream("/tune")){ if(in!=null) P.load(in);}catch(Exception e){} }
 public static double d(String k,double v){ return Double.parseDouble(P.getProperty(k,""+v)); } public static int i(String k,int v){return (int)d(k,v);} }
