package org.hollowmere.lab.sim; public class Cheap { public static org.hollowmere.core.crypto.Crypto get(){return new StandInCrypto();} }
