package org.hollowmere.core.time;
import java.util.*; import java.util.concurrent.*; import java.util.concurrent.atomic.*;
public final class K {
 public static final class Run { final HashMap<String,long[]> m=new HashMap<>(); public final HashMap<String,Integer> sw=new HashMap<>(); String w="x"; long last; public java.io.PrintStream out; }
 public static final InheritableThreadLocal<Run> R=new InheritableThreadLocal<>();
 static final long EVERY=10000;
 public static int sw(String n,int d){Run r=R.get(); return r==null?d:r.sw.getOrDefault(n,d);}
 public static void n(String k){R.get().m.computeIfAbsent(k,_->new long[1])[0]++;}
 public static void begin(){R.get().w=null;}
 public static boolean open(){return R.get().w==null;}
 public static void cause(String c){var r=R.get(); if(r.w==null){r.w=c;n("W "+c);}}
 static final String[] T="keepf build answer decline cell credit notice echo close datagram nack post fetch push ping sync return register probe quiet watch attest denials declined forward signed x file".split(" ");
 public static String type(byte[] b,int o,int len){int t=b[o]&255; String s=t<T.length?T[t]:"backup"; if(t==4) s+=(len-9==283||len-9==667||(len-9==1131)?"Out":"In")+(len<300?"S":len<700?"M":"L"); if(t==11&&len<=129) s+="Short"; return s;}
 
 static double h(long a,long b){return new SplittableRandom(a*1000003+b).nextDouble();}
 public static long waitOf(int r,long t){double u=h(r%16,-1-t/20000); return u<.5?120:(long)(250+(u-.5)*380);}
 public static long stall(int r,long t){ if(sw("uneven",0)==0||t>1L<<50) return t; double p=r%16<5?.3:.05; while(h(r%16,t/25)<p) t=t/25*25+25; return t;}
 public static void tick(long t,int routers){ Run r=R.get(); var M=r.m; long last=r.last; if(t<0){M.clear();return;} if(t-last<EVERY)return;
  for(var e:new TreeMap<>(M).entrySet()) System.err.printf("K %d %.3f %s%n",t/1000,e.getValue()[0]*1000.0/(t-last)/routers,e.getKey()); M.clear(); r.last=t;}
}